# W141. Under a study, a page of small rows was taken for a small cell

**How it showed.** `SUM(n)` over the first 20 groups of one patient each was masked.

**Cause.** An inner `LIMIT` rested on the largest row of its page, which was taken for an upper bound as well.

**Fix.** It rests on the patients of the whole page, who are counted as for any window over it (see W95).

**Test.** `a_page_of_small_rows_adds_up_to_a_large_cell` in `judge/tests/policy/approved.rs`.

**Cost.** As for W95, where a page is summed up.
