# W309. Under a study, a few matches took a large group out of distinct rows

**How it showed.** With suppression, take `patients LEFT JOIN few` on the sex, then `DISTINCT` of the patient, the sex and a column of the few, and count by sex. The men were missing, with exit 0.
So they were without the patient among the keys, and after `DISTINCT` of cells that have a small one beside a large one.

**Cause.** Those who bear on one key of an inner grouping were taken to decide which rows there are.

**Fix.** They bear on that key, on the aggregates, and on how often a row is there, as they did before the grouping (`grouped` in `policy/src/borrowed.rs`, and `splits.rs`). So the men are shown, with their count masked.
A window, a limit, a union or a join of such cells cannot follow that. The grouping is then checked on a copy, as a join is since [S270](S270-error-counts-small-matches.md), and the query fails.

**Test.** `a_few_matches_take_no_large_group_out_of_distinct_rows` in `judge/tests/policy/large_rows.rs`. The generator there found W370 to W374. Its queries have a row for each sex whatever the few patients' data are.

**Cost.** That check also fails a query in which all the parts are small, though together they have enough matches.

**What is small.** A row is still left out if a condition on a few patients' values decides that it is there: in `WHERE`, `HAVING`, an inner join, `IN` or `EXCEPT`. So is one whose own key is theirs.
