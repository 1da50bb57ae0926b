# W51: some sums over a join listed its pairs

**How it showed.** docs/sql.md says that sums over a join need no bound. A `LEFT JOIN` grouped by its right side, and `SUM(100 / x)`, ended with
"a join has more than ... pairs of rows". No answer was cut short.

**Cause.** Only the right side of a left join was ever folded into the other. An argument that can fail was computed on the pairs, so as to meet no other row.

**Fix.** Such a left join becomes its right rows with the sums of their matches, and one row for the left rows without any. For an argument that can fail, a semi-join
first drops the rows that match nothing.

**Test.** `sums_over_a_join_list_no_pairs`, in `judge/tests/planner.rs`.

**Cost.** Two sorts of both sides, in place of the listing.
