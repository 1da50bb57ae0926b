# W3160. A join of groups on a label drops a large row

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With suppression, a ward of 60 patients with one death was missing from stays joined to deaths, with exit 0. The key was `ward::text`, or both sides were a `ROLLUP`.

**Cause.** The fix of W2502 applied only where one side was seen to be unique on the key.

**Fix.** If neither side is seen to be unique, `policy/src/lookups.rs` takes each as deciding on the other's rows. So joins of many groups to many can now fail by rule 4 too. Where zeros are hidden, so does a join of two `ROLLUP`s by `=`, whose grand totals have no match.

**Test.** `a_join_on_a_label_or_of_rollups_drops_no_large_row` in `judge/tests/policy/mixed_rows.rs`.
