# W246. Under a study, a small join can hide a large row in a union of five or more (open)

**How it shows.** Five joins that are not on the patient are united and grouped, with suppression. One has few patients. A group that it shares only with the last of the others is left out, though it is large.
It shows nothing that is small, and gives no wrong number.

**Cause.** [W244](W244-small-join-hid-a-union.md) counts each side of a join beside each choice of one side from every other input. That doubles with each input, so it stops at eight choices.

**What was tried.** W244 itself, which mends unions of up to four. Counting beside only the first side of the others would show a small cell, where all the second sides are one patient.
Not tried: failing the query where such a count is small, as `estimates` does.

**Test.** `known_issue_a_small_join_hides_a_large_row_in_a_union_of_five` in `judge/tests/policy/outer_joins.rs`.
