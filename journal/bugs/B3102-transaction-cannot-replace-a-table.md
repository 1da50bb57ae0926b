# B3102 (open). At the limit of snapshots, no transaction can replace a table

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `BEGIN; DROP TABLE t; CREATE TABLE t AS ...` was refused, with the advice to drop `t`.
- **Cause.** A rollback needs the old snapshot (L2206), and a commit the new one. The parties grant only one.
- **Fix.** The hint and the manual say to commit the `DROP` first. A real fix needs the parties to grant a short lease beyond the limit.
- **Test.** `claims::known_issue_a_transaction_that_replaces_a_table_needs_room_for_both_snapshots`.
