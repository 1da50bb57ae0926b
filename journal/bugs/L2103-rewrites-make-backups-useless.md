# L2103 (open in part). A batch that was in every backup was lost

- **Found by.** A model's review of backups.
- **How it showed.** Three backups of different ages had three sharings of it.
- **Cause.** A run dropped the old sharing whatever the others' backups had.
- **Fix.** It [keeps the newest snapshot in common](../backups-and-rewrites.md) with each. That page has the costs and the limits.
- **Test.** `a_batch_that_all_have_backed_up_outlives_a_rewrite_between_any_two_backups` in `trefoil/tests/backup/disasters.rs`, and the random test in `store/src/backup/inventory.rs`.
- **A new batch** may be rewritten twice between its three first backups. The third now exits 3, and asks for a fourth: `the_third_backup_of_a_new_batch_succeeds_only_if_two_have_the_same_shares`.
- **A silent party** let the third exit 0. It now exits 3 unless it has every snapshot since the batch came, or shares one with the party that answers: `the_third_backup_of_a_new_batch_does_not_succeed_because_a_party_is_silent`.
- **A limit, with [a proof](../backups-and-rewrites.md#a-new-batch-that-is-rewritten-twice-between-its-first-backups).** While rewrites draw fresh shares, those three alone cannot give it back, since `--wait` has erased each sharing from the stores before a second backup could copy it: `known_issue_a_new_batch_outlives_rewrites_between_its_first_backups`.
