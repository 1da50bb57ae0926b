# K1680. A switch of releases could charge a query twice

**How it showed.** With `scripts/promises/run --upgrades`, seed 168010: three queries were charged on two snapshots each, and listed twice (P57, P62). Their answers were right.

**Cause.** A query that a switch cut off was asked anew. It became another query to the parties if there was a new snapshot, if its first request had been amended to reach a common snapshot, or if it was being detached.

**Invariant.** One call of a client confirms one request, on one snapshot, for one time. Only its plan may change.

**Fix.** The client sends again exactly what it had confirmed, and takes no offer of another snapshot. A coordinator offers the snapshot on which its predecessor charged that request,
and keeps that snapshot until queries are admitted again. No message has changed. A party that fell before it had written the charge may offer a newer snapshot: the query then exits 3, and is charged once.
To have the client name the snapshot would cover that too, but needs a new version of clients, who upgrade last.

A party could also say `Switched` without end while a saved table was stored again, each time under a new nonce. Those tries now count towards the bound on storings.

**Tests.** `so_is_one_whose_snapshot_has_been_replaced_and_it_is_charged_once`, and `a_query_is_confirmed_again_only_on_another_engine_and_with_all_else_the_same`.
