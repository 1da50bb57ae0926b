# L100. After `--accept-loss`, a retired signing key counted again

**How it showed.** A key was retired at snapshot 3, and snapshots 2 and 3 were given up. Party 0, which had stolen the key, forged the new snapshot 2, and both honest parties stored it.

**Cause.** The network file retires a key by a number, and the log used that number again.

**Fix.** `log resolve --accept-loss` notes each retirement beyond the log's new end, in catalog and store. The coordinator takes that key as retired at the new end.

**Test.** `nor_after_the_snapshot_at_which_it_was_retired_has_been_given_up` in `coordinator/src/ledger/tests/log.rs`.

**Cost.** A new record, `cut/keys`. If the lost snapshots turn up after all, the key must first be retired at another number, as the coordinator then says.
