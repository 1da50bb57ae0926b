# S2112. `reopen` takes the operator's word that withdrawals were repeated

**Found by** a model's review of backups.

**How it shows.** All three parties are restored, and give `--accept-loss` before a hospital has repeated its list. Those patients are in the answers.

**Cause.** A hospital had no way to tell the parties that its receipts are upheld.

**Fix.** `trefoil batches`, and the command that settles the last lost change, tell each restored party so. `reopen` refuses until every hospital has, or is named in `--without-hospitals`.
[The store's README](../../crates/store/README.md#backups) has the argument. Stewards keep no receipts, so withdrawn studies still rest on the operator's word.

**Test.** `reopen_waits_until_each_hospital_has_found_its_receipts_upheld` in `trefoil/tests/backup.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
