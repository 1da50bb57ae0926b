# S2505. A self-service median is one patient's value

**Found by** a model's review of the policy, on running nodes.

**How it showed.** A patient who had most of a group's rows decided its median, though the value was an extreme.

**Cause.** The check took a share of all patients, and assumed that they had equally many rows.

**Fix.** `policy/src/percentiles.rs` counts the patients on each side of the result.

**Test.** `a_percentile_needs_enough_patients_on_each_side_however_many_rows_each_has` in `judge/tests/policy/mixed_rows.rs`.
