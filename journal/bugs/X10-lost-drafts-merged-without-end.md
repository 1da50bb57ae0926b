# X10. A timeline that was lost at every try was merged again without end

**How it showed.** With one worker on another store, an upload hung while its merge was begun hundreds of times.

**Cause.** A merge whose output was lost did not count as a try.

**Fix.** It counts. After four the hospital gets exit 3, and is told which party.

**Test.** `a_timeline_that_is_lost_at_every_try_ends_the_upload` in `coordinator/src/ledger/tests/losses.rs`.

**Cost.** None.
