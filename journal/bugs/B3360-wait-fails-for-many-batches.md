# B3360. `withdraw --wait` failed for many batches on a slow store

**Found by** a model's test of the operators' tools.

**How it showed.** With 100 batches on an S3 server that took 150 ms for a request, the command exited 3 although all was erased.

**Cause.** The proof of erasure listed one emptied folder after another, which outlasted the hospital's call.

**Fix.** It lists many at once.

**Test.** `many_folders_of_a_slow_store_are_searched_at_once` in `store/src/s3/hedging.rs`.
