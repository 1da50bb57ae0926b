# X1075. `fetch` waited without end, for a result that could have been computed again

**How it showed.** Two parties went back to backups from before a detached query had ended. `fetch` failed after 44 s, or waited for as long as the third's coordinator was restarted every 35 s.

**Cause.** A party gave up after the others had lacked its result for 45 s on end. Any silence began those anew.

**Fix.** It asks them to run the job again, and ends on a refusal. The one timer left runs from the ticket's stored time. [Lost results](../lost-results.md) has the design.

**Test.** `query/detached/recompute/tests.rs`.
