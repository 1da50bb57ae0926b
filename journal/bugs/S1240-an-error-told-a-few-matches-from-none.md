# S1240. An error told a few matches from none

**How it showed.** In a review, before any release. Under a study that sees no zeros, with suppression, a `GROUP BY` of a column of an outer join failed if a few patients matched, and was answered if none did.
So it was with a full join, a correlated subquery, and a union of inner joins.

**Cause.** The few made a group that was large by its own patients, so it could be neither shown nor left out. With none there was no such group.

**Fix.** Such a study is refused a key that rests on others than its group's own patients, and a union whose rows have more than one support of their own. A total is exempt, since it fails the query either way.
To leave the group out would drop a large row silently ([W1020](W1020-a-small-cell-drops-its-large-row.md)). No check of the rows can fail alike for none, since a key that nobody has leaves no row to check.
The price is that these shapes are refused even where all matches are large. Without suppression they can still be asked.

**Test.** `where_zeros_are_hidden_a_key_from_a_few_matches_looks_like_none` in `judge/tests/policy/large_rows.rs`.
