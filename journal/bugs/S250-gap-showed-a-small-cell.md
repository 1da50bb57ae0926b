# S250. In self-service, the gap in a list showed one patient's value

**How it showed.** With suppression, `generate_series(229, 233) g LEFT JOIN (SELECT SUM(zip3) AS n FROM patients WHERE one) ON n = g` gave every row but 231, that patient's area. So did a `FULL JOIN`, and a subquery.

**Cause.** A joined row rested on the cells that the condition read. Only the row that matched had such a cell, so only it was left out.

**Fix.** Those cells count as the keys of their own side do. A row that the join keeps in any case stays, with its match masked (`policy/src/joins.rs`).

**Test.** `no_gap_in_a_list_shows_the_small_cell_that_a_join_compares_with_it` in `judge/tests/policy/outer_joins.rs`.

**Cost.** A full join on a small cell fails ([W291](W291-outer-join-on-a-small-cell.md)).
