# X1021 (open). Some counts of patients cost more than their query

**How it shows.** Under a study a query should cost at most 1.3 times its open gates, and 100 more a row. Those in `STILL_DEAR` cost more.

**Cause.** The policy asks for nothing but `COUNT(DISTINCT patient)` there. That is dear by hundreds of groups, after a join that sorts, and where a join would otherwise fold its pairs.

**What was mended.** Under a short `LIMIT` only the page's groups are counted, and no count makes a window sort. [cheaper-scans](../cheaper-scans.md#the-policy) has the figures, and why the rest stays.

[Clustered indexes](../clustered-indexes.md) and other rules took ten queries off the list, and **put two on it that had met the bound**. Both group by hospital and code, and became cheaper under either policy.
But their open cost fell to about 100, and telling a patient's hospitals apart within each code still takes 300.

**Test.** `known_issue_some_counts_of_patients_cost_more_than_their_query` in `judge/tests/policy/costs.rs`. The others in that file hold every other query of `workload/` to the bound.

[Narrow weights](../weights.md#narrow-weights) added two queries to the list, though both became cheaper. `prescribing_by_visit` went from 1,048 for 822 to 729 for 451, and `ed_prescribing_by_hospital` from 767 for 655 to 616 for 395. Each has a bound of its own, below what the ratio had allowed it.
