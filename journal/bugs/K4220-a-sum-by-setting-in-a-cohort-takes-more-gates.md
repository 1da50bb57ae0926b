# K4220. A sum by setting within a cohort takes more gates than in 0.3.0 (open)

**How it shows.** `cost_by_exposure` takes 175 gates a row, where it took 135. About five more queries of `workload` take 60 to 170 more.

**Cause.** The secondary index moved the cohort's flag by stored switches, for 29 gates a row. The clustered index in its place shuffles and opens its ranks, for about 74.

**What to try.** A stored move takes about 7 ([one-structure](../one-structure.md)).

**Test.** `scans::the_workload_keeps_to_its_gates_and_rounds` had a limit of 148 for that query, and now has 176. Lower it again with the fix.
