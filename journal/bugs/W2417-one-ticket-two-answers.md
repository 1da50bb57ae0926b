# W2417. One ticket could give two answers, and `totals` mixed snapshots

**Found by** a model's reading of the documents.

**How it showed.** A lost result that is computed again after an upgrade or a change of policy may have other ties or masks. An upload during `totals` showed in its later tables only.

**Cause.** A ticket stands for a text and a snapshot, and not for a plan ([K1682](K1682-no-result-again-after-a-switch.md)). `totals` asks one query for each table.

**Fix.** `totals` counts again until all tables are of one snapshot, and exits 3 after five tries.
One party's loss is repaired from the other two, with no new run ([L2215](L2215-result-is-lost-with-one-disk.md)). After a larger loss, a result that has been fetched is computed again only by the same job.
One that nobody has seen may still take a new plan, so K1682 stays fixed.

**Test.** `a_ticket_gives_no_other_answer_under_another_policy`. No test puts an upload between two tables of `totals`.
