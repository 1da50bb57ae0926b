# S540. In self-service, a condition that drops some rows of everybody left a few patients out unchecked

**How it showed.** `SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 3 AND charge > 11` gave 39 of 40 (P55). So did sums and counts with that condition in `WHERE`, `FILTER` or `CASE`.

**Cause.** For a table's own filter, and an aggregate's, the complement was those who have a row that fails it. That can be everybody, while only one patient has no row that passes.
[S300](S300-conditions-leave-out-a-few.md) counts those, but was skipped if a table's filter was the only condition.

**Fix.** It is not skipped (`has_conditions` in `policy/src/complements.rs`). An aggregate's own condition falls under the rule of [S400](S400-other-ways-to-leave-out-a-few.md).

**Test.** `nor_does_a_condition_that_drops_some_rows_of_everybody` in `judge/tests/policy/self_service.rs`.

**Cost.** A filtered query of one table also counts that table's patients.
With S400, the analysts' 26 self-service queries take 186 gates a row in the geometric mean, from 182; the most that one rose by is a fifth.
