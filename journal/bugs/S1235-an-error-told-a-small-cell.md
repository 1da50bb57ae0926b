# S1235. An error told a small cell's value

**How it showed.** In a review, before any release. In self-service, `sex IN (SELECT sex FROM <a union of cells> WHERE x < 225)` failed just if the small cell `x` passed the filter. So bisection read the cell.

**Cause.** A test for a match rested only on the rows that had passed. It left out the supports that decide how many rows there are.

**Fix.** In self-service a test for a match among cells rests on those too, so it fails either way.

**Test.** `a_test_for_a_match_fails_whether_or_not_a_small_cell_passes_its_filter` in `judge/tests/policy/guards.rs`.
