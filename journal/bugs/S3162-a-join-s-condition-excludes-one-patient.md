# S3162. A join's own condition excludes one patient

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** `NOT EXISTS (... AND dx >= age)` showed 99 of 100 women. So did a `LEFT JOIN` with `IS NULL`, and a count compared with zero.

**Cause.** The policy counted those whom a filter below the join picks, but not those whom its own condition picks.

**Fix.** Where matches can exclude rows and the condition is more than the patients' equality, `policy/src/filters.rs` counts the patients who have a match. From 1 to 10 mask the cell.

**Test.** `a_few_are_not_excluded_by_the_condition_of_a_join` in `judge/tests/policy/dropped_rows.rs`.
