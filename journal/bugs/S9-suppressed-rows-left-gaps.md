# S9. A suppressed row left a gap in the result

**How it showed.** With `ORDER BY` and `LIMIT`, the opened planes had an empty row where a small group sorted, which told that it was there, and
bounded its value.

**Cause.** Small rows were cleared after the sort, in their places.

**Fix.** The page is compacted afterwards.

**Test.** `a_suppressed_row_leaves_no_gap_in_the_result` in `judge/tests/policy/main.rs` compares all opened bits.

**Cost.** One compaction of the page.
