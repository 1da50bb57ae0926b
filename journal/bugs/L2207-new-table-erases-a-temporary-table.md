# L2207: A new table erased another client's temporary table

**Found by** a model's review of the clients and of studies.

**How it showed.** At the limit of two snapshots, a `CREATE TABLE` succeeded, and a notebook's temporary table then gave "snapshot 1 is not kept".

**Cause.** To make room, the client released any lease that none of its own session's tables needed.

**Fix.** A session holds a file lock for each snapshot of its temporary or uncommitted tables. A locked lease never gives way, and the new table is refused. [Claims on snapshots](../claims-on-snapshots.md) has the design.

**Test.** `a_session_s_tables_give_way_to_no_other_until_it_is_killed` in `trefoil/tests/claims.rs`.
