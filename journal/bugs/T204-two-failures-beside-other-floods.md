# T204. Two tests failed while a dozen tests of floods ran beside them

**How it showed.** In two runs of the suite, at a load of 400 to 600. The floods had taken thousands of ports and process numbers.

- `s3_is_a_store`, in both: SeaweedFS never answered. Its ports were drawn from the range of outgoing connections and set free before it started, so most likely
  one was taken meanwhile. Its output was not kept. They now come from a range of their own.
- `a_worker_keeps_failing_its_tasks`, in one: another party's worker went, with no line in its log, and so no test query ran. **Why it went is not known.**
  A failing test now says how each node has ended. [X303](X303-a-signal-for-a-number-that-was-used-again.md) is a cause that fits.

**A second look.** The kernel had killed no process for lack of memory since before that run (`oom_kill` in `/proc/vmstat` was 0). A node that fails, panics or cannot start a thread
writes to its log first. So by elimination a signal ended it. The test itself signals only its own children, which it has not reaped, and it signals no worker of another party. That leaves
a sender outside the test, such as those of X303, or a crash by a signal; the exit status that would tell them apart was not kept. It has not been seen again.
