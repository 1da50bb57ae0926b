# A patient's rows in another order

The timeline is in order of patient and date. A window by patient and drug, a count of distinct codes, or a join on the patient and `encounter_id`
needs another order *within* each patient. Such a node used to leave the scan planner, and took everything above it along: each later join on the patient
then sorted too, by a 64-bit key.

## The choice

Sort the timeline stably by the extra columns, scan there, and move the answer back (`circuits::sort_stably`, `unsort`; `SortedScan` and `SortedWindow` in the
physical plan). Rows with equal columns stay in order of patient and date, so the patient is no part of the sort's key. Moving back takes no comparisons
([why that is safe](../docs/shuffle.md)). The rest of the query stays a scan, and later lookups and a `GROUP BY` on the same columns share the sort.

The optimizer weighs this against one scan for each value of the columns. A sort's gate counts twice, since it took about 2.3 ns against a scan's 0.8.

Two rules avoid the sort altogether. A total of each patient's totals is a total of rows (`logical/totals.rs`). And patients are counted by group without a sort
wherever the rows are still in their order (`general/distinct.rs`).

| gates a row, default policy | before | after |
| --- | --- | --- |
| polypharmacy | 2,373 | 326 |
| top_drugs | 1,224 | 358 |
| median_stay | 1,028 | 497 |
| prescriptions_by_setting | 22,702 | 5,694 |
| lace_score_validation | 96,051 | 9,173 |

These include the gains in the policy's counts ([counting-patients](counting-patients.md)).

## What did not pay, or was not done

- Grouped sums by a partition or a sort inside each chunk saved nothing, once a sort's gates were weighed by their time.
- The first row of each of 4,095 codes in each patient, by scans, takes 11,000 products a row.
- A public cap on a patient's rows in `patients` would make joins to it cheap, but is one more way for a query to fail.
- A wide `GROUP BY` still carries all its result's columns through a later `ORDER BY`, and a join to a small aggregated table still sorts.
