# X36. The collector stopped at the first folder that it could not sweep

**How it showed.** Found by reading. A withdrawn batch behind that folder was never erased, and only the debug log said so.

**Cause.** The sweep returned at its first error.

**Fix.** It warns, and goes on.

**Test.** `a_folder_that_cannot_be_swept_does_not_keep_the_next` in `coordinator/src/ledger/tests/deletion.rs`.

**Cost.** None.
