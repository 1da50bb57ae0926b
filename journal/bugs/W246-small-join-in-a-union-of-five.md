# W246. Under a study, a small join could hide a large row in a union of five or more

**How it showed.** Five joins that are not on the patient were united and grouped, with suppression. One had few patients. A group that it shared only with the last of the others was left out, though it was large.

**Cause.** [W244](W244-small-join-hid-a-union.md) counts each side of a join beside each choice of one side from every other input. That doubles with each input, so it stops at eight choices.
Counting beside only the first side of the others would show a small cell, where all the second sides are one patient.

**Fix.** Where an input is missing from such a count, the count is only a lower bound. Nothing is then hidden: a small count fails the query with "cannot tell" (`doubt_small` in `policy/src/estimates.rs`).

**Test.** `a_small_join_in_a_union_of_five_leaves_no_large_row_out_silently` in `judge/tests/policy/outer_joins.rs`.

**Cost.** Such a query also fails for a cell that really is small. So does a union of joins whose patients have keys of different types.
