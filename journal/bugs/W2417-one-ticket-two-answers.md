# W2417. One ticket can give two answers, and `totals` mixed snapshots (open in part)

**Found by** a model's reading of the documents.

**How it showed.** A lost result that is computed again after an upgrade or a change of policy may have other ties or masks. An upload during `totals` showed in its later tables only.

**Cause.** A ticket stands for a text and a snapshot, and not for a plan ([K1682](K1682-no-result-again-after-a-switch.md)). `totals` asks one query for each table.

**Fix.** `totals` counts again until all tables are of one snapshot, and exits 3 after five tries.

**Still open.** The ticket. Refusing to compute it again would bring back the loss of K1682, so no fix was tried.

**Test.** `known_issue_a_ticket_gives_another_answer_under_another_policy`. No test puts an upload between two tables of `totals`.
