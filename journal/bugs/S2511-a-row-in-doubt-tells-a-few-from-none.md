# S2511 (open). With hidden zeros, a few patients fail a query that none do not

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Under a study with `--zeros nobody`, groups of a full join failed for a ward of 8, and not for an empty one.

**Cause.** Bounds on patients were added up, so that 8 might have been 11, and the row was in doubt.

**Why it is open.** Such a full join is now refused. Groups of a union of groups that share patients still behave so. Refusing every row with two bounds was tried, and refused shapes that docs/policy.md allows.

**Test.** `with_hidden_zeros_a_row_in_doubt_does_not_tell_a_few_from_none` and `known_issue_united_groups_tell_a_few_from_none` in `judge/tests/policy/dropped_rows.rs`.
