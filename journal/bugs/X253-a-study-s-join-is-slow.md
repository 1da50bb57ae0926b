# X253 (open in part). Under a study, a join that is not on the patient can pass 120 s on an overloaded machine

**How it shows.** In the check of promises, with seven or more times as much work as cores, such a query took 160 s, and once exited 3 after 243 s (P35). Its tasks got on, and faults began them again.
Alone it takes 6 s. No answer was wrong. At `74f9956c`, with seed 95005 and ten times more work than cores, one that had begun in an outage exited 3 in a later one, after 132 s (P38).
At `aae6e307` that happened again (seed 96005, 131 s), and a merge in two parts kept four hospitals waiting for 152 s, through ten faults (seed 96002; P35, P38).
The first part was made several times. Parts now outlast a restart (`ledger/progress.rs`), and [long jobs keep their share of a busy machine](X1842-merges-starve-beside-other-programs.md). Those seeds have not been run again.

**Cause.** The patients of both sides are counted, among all rows and among those that add to a sum, and each count took a sort. It sent 102 MB, against 63 at `8b0ad91` and 15 with no policy
([benchmarks](../earlier-benchmarks.md#what-the-fixes-cost)).

**Fix.** `DISTINCT` aggregates of one column share one sort, whatever their filters (`plan/src/general/distinct.rs`). The policy is unchanged. On the same 6,320 rows, with `SET join_rows = 8192`, it sends 64.3 MB
in 735 rounds, against 61.9 MB in 734 at `8b0ad91`. Without that setting it sends 1.81 GB, against 1.98 then and 3.18 before the fix.

The test allows a study 4.2 times the gates of the open policy, as at `8b0ad91`, and that left 4.27. It holds now that [the pairs are not listed](../no-listed-pairs.md). Three attempts before that failed:

- To fold the sorted groups by a scan, in place of counting them side by side, cost 1.5% more.
- To sort each side's patients apart, with nothing else moving along (`a5ea35a5`), gave 4.26.
- To sort them also by the patient alone, and tell the groups apart by a scan, gave 4.21, and cost 1 to 2% more without the setting.

**Which promise.** No promise bounds the traffic: the 4% is what [S11](S11-join-on-a-provider-counted-one-side.md)'s fix costs. What broke is P35, and 4% would not mend that. The jobs were getting on, with a
small share of the processors. One that is cut off at 120 s would begin again and be as slow, and a sort at full size takes longer than that with no fault.

**Test.** `the_counts_of_one_side_s_patients_share_a_sort` and `a_join_that_is_not_on_the_patient_costs_little_more_under_a_study` in `judge/tests/spellings.rs`; the answers are in `judge/tests/sorting/groups.sql`.

**Cost.** None.
