# S252. In self-service, a join's condition could leave out a few patients unchecked

**How it showed.** `COUNT(*)` of `patients FULL JOIN one v ... JOIN medications m ON ... AND (v.sex IS NULL OR m.drug_id = 0)` gave all but one. So did `NOT EXISTS` in such a condition.

**Cause.** W240 and S203 count those whom a filter picks if a later filter can exclude by them. They looked only at `WHERE`.

**Fix.** A join's condition is such a filter too (`policy/src/complements.rs`).

**Test.** `a_joins_condition_leaves_out_a_few_as_a_filter_does` in `judge/tests/policy/outer_joins.rs`.

**Cost.** One more count of patients for each such filter.
