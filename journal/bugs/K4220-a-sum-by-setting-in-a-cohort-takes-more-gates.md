# K4220. A sum by setting within a cohort took more gates than in 0.3.0

- **How it showed.** `cost_by_exposure` took 175 gates a row, where it had taken 135. About five more queries of `workload` took 60 to 170 more.
- **Cause.** The secondary index moved the cohort's flag by stored switches, for 29 gates a row. The clustered index in its place shuffled and opened its ranks, for about 74.
- **Fix.** The index has a [stored move](../stored-moves.md), which takes about 2 gates for the flag. Its three passes still take processor time, as 75 gates would.
- **Test.** `scans::the_workload_keeps_to_its_gates_and_rounds` has its limit of 148 for that query again.
