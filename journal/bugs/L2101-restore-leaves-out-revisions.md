# L2101. `restore` left out every revised snapshot

- **Found by.** A model's review of backups.
- **How it showed.** It exited 0, and the kept snapshot was lost.
- **Cause.** Restore had a list of the log's folders of its own, which knew no revisions.
- **Fix.** That list is gone. `store/src/needs.rs` says what is needed and what is listed. Earlier backups have the objects, and give them back.
- **Test.** `a_revised_snapshot_comes_back_from_the_backups_and_leaves_them_with_its_batch` in `trefoil/tests/backup/disasters.rs`.
