# W97. The variance of floats stopped the planner under the policy

**How it showed.** `SELECT VARIANCE(charge::float) FROM encounters` failed an assertion under the policy. So it did on an open network beside `COUNT(DISTINCT patient_id)`.

**Cause.** Scans compute a count of patients and an aggregate without parts in two tables, and put those together by a maximum. A mean or a variance is not rounded yet there, and
has no maximum.

**Fix.** Scans leave such a grouping to the general planner.

**Test.** `an_aggregate_without_parts_is_answered_beside_its_count_of_patients` in `judge/tests/policy/approved.rs`.

**Cost.** Such a query may sort.
