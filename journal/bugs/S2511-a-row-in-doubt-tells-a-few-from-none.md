# S2511. With hidden zeros, a few patients fail a query that none do not

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Under a study with `--zeros nobody`, groups of a full join failed for a ward of 8, and not for an empty one.

**Cause.** Bounds on patients were added up, so that 8 might have been 11, and the row was in doubt.

**Fix.** Such a full join is refused. For groups of groups, `policy/src/regrouped.rs` follows a row's bound back through unions, filters and projections to the rows that were first grouped, and counts their patients.
If it cannot, as after a full join of groups, the query is refused, whatever the data. So with hidden zeros a study's own count of a row is always exact.
Refusing every row with two bounds was tried first, and refused shapes that docs/policy.md allows.

**Cost.** Of the 1,414 queries in `workload/` that such a study may ask, six take this second pass, and none is refused.

**Test.** `with_hidden_zeros_a_row_in_doubt_does_not_tell_a_few_from_none` and the one after it in `judge/tests/policy/dropped_rows.rs`.
