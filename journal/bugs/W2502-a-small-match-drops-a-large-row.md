# W2502. A small cell across a join drops a large row

**Found by** a model's review of the policy, on running nodes.

**How it showed.** With suppression, a ward of 60 patients was missing from an inner join to its 3 deaths, with exit 0.

**Cause.** A joined row was left out if either side was small.

**Fix.** `policy/src/lookups.rs` treats a side that matches at most once as deciding on the other's row, so the query fails by rule 4. Where zeros are hidden, no match fails it too.

**Test.** `a_small_cell_on_the_other_side_of_a_join_drops_no_large_row` in `judge/tests/policy/mixed_rows.rs`.
