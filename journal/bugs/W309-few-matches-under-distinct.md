# W309 (open): under a study, a few matches take a large group out of distinct rows

**How it showed.** With suppression, take `patients LEFT JOIN few` on the sex, then `DISTINCT` of the patient, the sex and a column of the few, and count by sex. The men are missing, with exit 0.
After `DISTINCT ON` the patient, every row is.

**Cause.** Those who bear on a key of an inner grouping are taken to decide which rows there are (`grouped`, in `policy/src/borrowed.rs`). So are those who bear on a row's number, once that is tested (`filter_by`).

**Not fixed, and no fix has been run.** To let any small count fail the query, as [W290](W290-matches-under-a-limit-or-a-window.md) did, would bring [S270](S270-error-counts-small-matches.md) here too.
The join has to be checked on a copy, whatever comes after it.

**Test.** `known_issue_a_few_matches_take_a_large_group_out_of_distinct_rows`, in `judge/tests/policy/main.rs`.
