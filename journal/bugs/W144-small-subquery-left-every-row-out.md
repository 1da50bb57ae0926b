# W144. Under a study, a small subquery left out rows that it did not feed

**How it showed.** `SELECT sex, COUNT(*), MAX(x + (SELECT ... one patient)) ... GROUP BY 1` had no rows. One small column of a subquery also masked what read only its
large ones.

**Cause.** The whole answer rested on every cell that a join had put into rows.

**Fix.** Each column of the subquery is followed to the answer. Only one that decides which rows there are bears on all of it (`policy/src/subqueries.rs`).

**Test.** `a_small_subquery_masks_only_what_it_feeds` in `judge/tests/policy/approved.rs`.

**Cost.** None.
