# L3665. `finalize` erased kept snapshots that no patient had to leave

- **Found by** a model's test of the upgrade from 6f922d06.
- **How it showed.** A network had one list of patients, and a table that was added later. After `finalize`, each kept snapshot had another number and each saved table failed.
- **Cause.** S2016's fix took any newer table for one in which the list might have missed rows.
- **Fix.** A newer table counts only if a batch that the list reaches has rows there. With a `CHAR(n)` patient the snapshots are still revised, since only the secret rows tell whether the list missed anybody. The changelog says so.
- **Test.** `finalize_revises_a_kept_snapshot_only_if_an_old_list_reaches_rows_of_a_newer_table`.
