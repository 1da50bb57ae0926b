# W2109: After a restore, a saved table had another snapshot's rows

**Found by** a model's review of the operator's tools, and a model's check of clients' records.

**How it showed.** All three parties went back to a backup. The next upload got the table's number, and a table of 150 rows counted 500.

**Cause.** A table's note had only its snapshot's number.

**Fix.** The note has the digest too, and the client compares it with the parties' before it reads or fills the table. An earlier release's table gets the digest of the snapshot that its researcher has leased under that number. If there is no such lease, the table is refused.

**Test.** `a_table_is_not_read_from_another_snapshot_that_has_got_its_number` in `trefoil/tests/claims.rs`.
