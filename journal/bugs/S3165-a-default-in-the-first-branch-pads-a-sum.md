# S3165. A default in the first branch pads a sum

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** Under a study, `SUM(CASE WHEN los <= 30 THEN -(dx < 50)::int ELSE charge END)` showed one patient's charge less 400. `SUM(EXTRACT(YEAR FROM day) - 2020)` also rested on one patient.

**Cause.** `policy/src/constants.rs` takes only the last branch for such a default, and `lineage.rs` takes a difference for an amount.

**Fix.** None yet. A choice among constants should be a default in any branch.

**Test.** `known_issue_a_default_in_the_first_branch_pads_a_sum` in `judge/tests/policy/dropped_rows.rs`.
