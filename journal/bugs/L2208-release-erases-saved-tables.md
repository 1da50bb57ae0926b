# L2208: `snapshots release` erased saved tables

**Found by** a model's review of the clients and of studies.

**How it showed.** The release exited 0 without a message, and the table's rows were gone.

**Cause.** A researcher had one lease on a snapshot, whatever it was for.

**Fix.** Tables have their own leases, which a release cannot name. The command says which tables still keep the snapshot. [Claims on snapshots](../claims-on-snapshots.md) has the design.

**Test.** `a_release_names_the_tables_that_stay_and_a_copy_of_the_notes_ends_nothing` and `an_earlier_release_s_table_takes_its_own_lease_before_the_shared_one_ends` in `trefoil/tests/claims.rs`.
