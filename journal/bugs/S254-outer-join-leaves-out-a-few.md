# S254. In self-service, an outer join could leave out a few patients unchecked

**How it showed.** `COUNT(*) FROM patients p LEFT JOIN (one patient) v ... WHERE v.sex IS NULL OR p.race IS NULL` counted all but that one (P55).
So did `HAVING COUNT(v.sex) = 0` for each patient, a filter on a subquery's count, and `NOT EXISTS` inside an `EXISTS` under an `OR`.

**Cause.** Those whom a filter picks were counted for anti joins and negated mark joins ([S203](S203-not-exists-in-a-disjunction.md)). Any other join was taken only to add columns.

**Fix.** The columns that a filter reads are followed down to the joins that they come from, whose matches are then counted too. What is inside an `EXISTS` in a filter is checked as for a semi join (`policy/src/complements.rs`).

**Test.** `an_outer_join_leaves_out_no_few_unchecked` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients for each such filter. If it picks few, the cells are masked even where the later filter keeps those few, as in `v.sex = 'M' OR ...`.

**What it does not cover.** Only a table's filter is counted here. [S300](S300-conditions-leave-out-a-few.md) has the other conditions.
