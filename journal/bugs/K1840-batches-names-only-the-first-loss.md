# K1840. After a restore, `trefoil batches` names only the first thing that is lost

- **How it showed.** `scripts/promises/run --seed 184010 --minutes 3 --tables --backups --upgrades --faults 'disks from'`, at `9cad2026`. All three parties went back to backups of snapshot 83.
  Each hospital's `batches` exited 4, named one batch, and printed no list. [backup.md](../../docs/backup.md) says that it names each batch, withdrawal and list of patients that was lost (P11).
- **Why it matters.** That command is how a hospital learns which patients it must withdraw again before the parties reopen. A lost list of patients hides behind any earlier lost batch,
  and a lost withdrawal is named in the words of a lost batch, which the hospital then sends again in vain.
- **Cause.** `Hospital::list` in `client/src/upload/mod.rs` returns at the first saved receipt that a party does not uphold.
- **Fix.** It names them all, in the order in which to repeat them, and says which are withdrawals.
- **Test.** `a_hospital_is_told_of_all_that_a_restore_has_undone`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
