# S3121. One mistaken list settled the token key

**Found by** a model's test of hospitals' tools.

**How it showed.** After an upgrade, a list under the wrong key silenced the warning, and had the right key refused.

**Cause.** Any marked batch counted as evidence, even a list that had been compared with nothing.

**Fix.** [A list is compared only with rows](../token-keys.md), and warns while some have no mark. New rows exit 2 until a mistaken list that is in force has been ended. `--patient-references` is still not recorded.

**Test.** `a_list_after_unmarked_batches_does_not_settle_the_token_key` in `client/src/upload/naming/tests.rs`.
