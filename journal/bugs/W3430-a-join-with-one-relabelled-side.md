# W3430. A join with one relabelled side drops a large row

**Found by** a model's test of the fix of W3160, on plain bits and not yet on running nodes.

**How it showed.** With suppression, 11 men were missing from counts joined to smaller groups whose key was a `CASE`. The query should have failed by rule 4.

**Cause**, by reading. `policy/src/lookups.rs` sees only the large side to be unique, and so takes the small side for the only owner of the rows.

**Fix.** A side may also be the one that is looked up if the join reads all its keys, under whatever labels.

**Test.** `a_join_with_one_relabelled_side_drops_no_large_row` in `judge/tests/policy/mixed_rows.rs`.
