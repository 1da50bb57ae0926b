# L2210: A lasting table got less than its year

**Found by** a model's review of the clients, the ledger and studies.

**How it showed.** A `DROP TABLE` in another terminal, or on another machine, left a lasting table two days.

**Cause.** The client shortened any lease whose tables it could not see, and took half a year to be enough.

**Fix.** Each folder of notes ends only the leases that it took, and only when no session has them in use. [Claims on snapshots](../claims-on-snapshots.md) has the design.

**Test.** `no_command_on_either_machine_changes_a_lease_that_is_not_its_own` and `a_session_s_tables_give_way_to_no_other_until_it_is_killed` in `trefoil/tests/claims.rs`.
