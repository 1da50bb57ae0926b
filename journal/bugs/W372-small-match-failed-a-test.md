# W372. A small match took away a row that `IN` or `EXISTS` keeps anyway

**How it showed.** With suppression, `sex IN (SELECT p.sex FROM patients p LEFT JOIN few ...)` lost the men under a study. In self-service, a row was lost if a large cell and a small one matched it.

**Cause.** A test was taken for a count of the matches. That rests on those who repeat them, and in self-service on the smallest.

**Fix.** Those who only repeat matches do not bear on a test, and one match that could be shown decides it (`policy/src/borrowed.rs`, `counting.rs`, `cells.rs`).

**Test.** `nor_do_they_fail_a_test_for_matches` and `a_small_match_takes_no_row_away_that_has_a_large_one` in `judge/tests/policy/large_rows.rs`.

**Cost.** Two more aggregates of the cells.
