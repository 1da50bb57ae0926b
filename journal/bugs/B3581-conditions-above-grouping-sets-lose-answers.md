# B3581. Conditions above grouping sets lose answers

**Found by** a model's test of the fix of S3161.

**How it showed.** A group that the query had excluded, with its subtotal, still divided by zero or masked another subtotal. No release had this.

**Cause.** That fix kept every condition above the aggregates.

**Fix.** A condition on keys moves down if every coarser set has it too, since it then drops each subtotal with all its groups (`sql/src/normalize/grouping_sets.rs`).

**Test.** `a_condition_on_a_key_of_every_grouping_set_drops_its_groups_first` in `judge/tests/policy/dropped_rows.rs`.
