# S2112. `reopen` takes the operator's word that withdrawals were repeated (open)

**Found by** a model's review of backups.

**How it shows.** All three parties are restored, and give `--accept-loss` before a hospital has repeated its list. Those patients are in the answers.

**Cause.** A hospital has no way to tell the parties that its receipts are upheld.

**Fix.** None was tried, for lack of time. `trefoil batches` could sign that for each restore, and `reopen` name the hospitals that have not.

**Test.** `known_issue_reopen_takes_the_operator_s_word_for_the_hospitals` in `trefoil/tests/backup.rs`.
