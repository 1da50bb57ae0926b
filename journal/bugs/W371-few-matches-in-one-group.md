# W371. Under a study, a filter after an outer join took a large group that had few matches

**How it showed.** With suppression, many women and one man were matches. After `DISTINCT ON` the patient, a rank of at most 2, or an inner `ORDER BY` and `LIMIT`, the men were missing.
And one match took away a group with 28 patients who had none, under a filter that kept them all.

**Cause.** Whoever bore on a filter or an order was needed in every group.

**Fix.** Where zeros are shown, a group stays if it has enough patients in rows with no match, since those alone would be shown (`support_of_group` in `policy/src/counting.rs`). A group of cells stays if one of them could be shown, whatever they rest on.
Those who only pick the first rows make a group unknown, not small (`Patient::picks`), so the query fails with "cannot tell".

**Test.** `nor_a_group_that_is_large_without_them`, `a_few_matches_take_no_large_group_out_of_distinct_rows` and the generator in `judge/tests/policy/large_rows.rs`.

**Cost.** One more count of patients. Like that of an estimate, this error is raised by a row that reaches the answer, which without suppression would withhold it.
A filter for later rows, which could count the matches as in [S270](S270-error-counts-small-matches.md), does not raise it.
