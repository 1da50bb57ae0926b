# X4581. After years of batches, `withdraw --wait` always failed

**Found by** a model's comparison of the code with S3's listings.

**How it showed.** Once the listing of `uploads/` took over 10 s, every `--wait` exited 3 with "no answer in time", although the shares were gone.

**Cause.** The proof of an erasure listed all folders within one call. Each merge, sweep and takeover did so too.

**Fix.** The proof's listing goes on between calls. Merges list only timelines, sweeps go by the log, and a takeover lists in the background ([the argument](../../crates/store/README.md#deletion-needs-positive-evidence)).

**Test.** `a_store_of_many_batches_is_swept_by_the_log_and_searched_afresh_for_an_erasure`.
