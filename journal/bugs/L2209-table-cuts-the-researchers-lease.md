# L2209: Making or dropping a table cut the researcher's lease

**Found by** a model's review of studies and of the ledger.

**How it showed.** After `CREATE TABLE`, `snapshots keep` and `DROP TABLE`, a paper's snapshot had two days left. With `snapshot_days = 180`, a `CREATE TABLE` left it 30.

**Cause.** The client told a table's lease from the researcher's by the second at which it ended. It also fell back from 365 days to 30, in place of the longer lease.

**Fix.** A lease is known by its record's id, and a table asks for the longest term that all parties grant. [Claims on snapshots](../claims-on-snapshots.md) has the design.

**Test.** `no_command_on_either_machine_changes_a_lease_that_is_not_its_own` in `trefoil/tests/claims.rs`, and `a_lease_of_tables_and_one_of_the_researcher_never_end_each_other` in `coordinator/src/records/tests/leases.rs`.
