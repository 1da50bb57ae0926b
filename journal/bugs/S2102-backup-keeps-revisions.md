# S2102. A backup never erased a revised snapshot

- **Found by.** A model's review of backups.
- **How it showed.** Its timeline stayed after its batch was withdrawn.
- **Cause.** The same list as in L2101. A folder that it lacked was kept.
- **Fix.** A run deletes what its index does not name.
- **Test.** `a_revised_snapshot_comes_back_from_the_backups_and_leaves_them_with_its_batch` in `trefoil/tests/backup/disasters.rs`.
