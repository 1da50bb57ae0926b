# W2310. A part from an earlier export was uploaded

**Found by** a model's review of hospitals' files.

**How it showed.** Dask wrote fewer parts than the night before, and the last one counted twice.

**Cause.** The folder's own list of parts was skipped unread.

**Fix.** The parts must be those of the list. Without a list, the check for stale exports refuses a part that an earlier batch had. One that was never sent looks like any other part.

**Test.** `a_folder_has_just_the_parts_that_it_lists` in `client/src/files/dialect_tests/readings.rs`.
