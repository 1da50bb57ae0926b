# S3841. A `FILTER` within each patient's total dropped one patient's row unmasked

**Found by** a model's test of the fixes of S3790 and S3791. 6f922d06 has it too.

**How it showed.** In self-service, a sum of patients' totals with and without such a condition differed by one patient's charge: 5,935 and 5,920 on running nodes.

**Cause.** `dropped_by` counts what filters and joins drop, and nothing counted what the conditions of an aggregate below the cells do.

**Fix.** `policy/src/conditions.rs` finds each `FILTER`, `CASE` and factor in such an aggregate, window or subquery, and in the steps that make its argument. The patients who lose a row to one are counted as a filter's are.
Neither stored NULLs in the value nor an outer join's unmatched rows pad that count. A flag that is a `MIN` or a `MAX` adds nothing up, so only its `FILTER` is counted.
As with `WHERE`, a condition is counted as a whole, so a term that drops many still hides one beside it that drops a few.

**Cost.** Of the 1,330 queries in `workload/` that are on the allow-list, 115 get further counts, and none is newly refused.
At full size they take 4% more gates at the median. `lace_score_validation` takes 6.8 times as many, and the next 1.9 times.

| synthetic encounters | changed queries that were run | showed a value before | lose a value |
| --- | --- | --- | --- |
| 20,000 | 110 | 36 | `end_of_life_care` |
| 200,000 | 65 | 34 | `persistence_islands` |

Both had masked cells already, so without suppression no answer is newly withheld.

**What failed.** Negating a condition over pairs made `lace_score_validation` list them, and so be refused. The fix compares two counts there.

**Test.** `a_condition_within_a_patient_s_total_drops_the_rows_of_a_few` and `a_cohort_of_flags_is_shown_though_one_flag_is_rare` in `judge/tests/policy/dropped_rows.rs`. `oracle.rs` generates such totals and windows too.
