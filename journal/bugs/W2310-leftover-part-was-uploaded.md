# W2310. A part from an earlier export was uploaded

**Found by** a model's review of hospitals' files.

**How it showed.** Dask wrote fewer parts than the night before, and the last one counted twice.

**Cause.** The folder's own list of parts was skipped unread.

**Fix.** The parts must be those of the list. A folder without a list cannot show a leftover.

**Test.** `a_folder_has_just_the_parts_that_it_lists` in `client/src/files/dialect_tests/readings.rs`.
