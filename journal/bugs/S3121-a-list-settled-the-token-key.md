# S3121. One mistaken list settled the token key

**Found by** a model's test of hospitals' tools.

**How it showed.** After an upgrade, a list under the wrong key silenced the warning, and had the right key refused.

**Cause.** Any marked batch counted as evidence, even a list that had been compared with nothing.

**Fix.** [The nonce](../token-keys.md) tells rows from lists. While a batch without a mark remains, lists warn and are no evidence. `--patient-references` is still not recorded.

**Test.** `a_list_after_unmarked_batches_does_not_settle_the_token_key` in `client/src/upload/tests.rs`.
