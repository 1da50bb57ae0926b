# W3681. A file and its copy in one batch counted twice

**Found by** a model's test of hospitals' tools.

**How it showed.** An export's folder had a part both plain and compressed. The upload succeeded, and stored both.

**Cause.** A file was compared only with those of earlier batches.

**Fix.** A new batch is refused if two sources bring a table the same rows, unless `--allow-duplicates` is given. Repeated deletions are harmless, and pass.

**Test.** `two_files_of_one_batch_have_the_same_rows_only_if_that_is_meant` in `trefoil/tests/repeats.rs`.
