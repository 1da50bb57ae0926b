# B3102. At the limit of snapshots, no transaction can replace a table

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** `BEGIN; DROP TABLE t; CREATE TABLE t AS ...` was refused, with the advice to drop `t`.
- **Cause.** A rollback needs the old snapshot (L2206), and a commit the new one. The parties grant only one.
- **Fix.** As a last resort, the new lease asks the parties to leave the dropped table's out of the count: see [Claims on snapshots](../claims-on-snapshots.md). The commit or rollback then ends one of the two.
- **Test.** `claims::a_transaction_replaces_a_table_at_the_limit_of_snapshots`.
