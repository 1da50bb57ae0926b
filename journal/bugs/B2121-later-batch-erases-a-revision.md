# B2121. Withdrawing a batch that a snapshot never had erases its revision (open)

- **Found by.** A model's review of the ledger.
- **How it showed.** The revision is made again under a new number, and its saved tables are erased.
- **Cause.** `History::erasure_of` goes by the revision's number, and not by its origin's.
- **Fix.** None yet. Going by the origin would change the meaning of old logs: a revision that an earlier release has erased would count as lost, and never be made again. New revisions need a mark in the log first.
- **Test.** `known_issue_a_revision_outlasts_the_withdrawal_of_a_later_batch` in `trefoil/tests/backup/disasters.rs`.
