# L3041: A switch of releases killed a detached query on a stored table

**Found by** a model's test of the operator's tools.

**How it showed.** The query was unfinished at the third vote for a release. `fetch` then exited 2 for good.

**Cause.** A new engine reads no table that another has stored, and a missing table failed the ticket, as in L2216.

**Fix.** That of L2216: the ticket waits, and `fetch` has the table stored again.

**Test.** `a_query_on_a_dropped_table_outlasts_a_restart` in `trefoil/tests/claims.rs` has a ticket planned anew without its table. No test in the project does so through a switch.
