# Ranges that start at a discharge

## The problem

The timeline is in the order of admissions. A discharge is `admit_date + length_of_stay`, so a question about the days after it did not follow that order. A test for a match within a fixed band had an operator of 500 to 700 gates a row.
Anything more sorted every row with every end, at 4,000 gates for each bound, or listed the pairs. Each of the last two authors wrote one such query, and it was the dearest of their set.

All figures are gates a row, counted by `costs --guarded` at 75 million rows. Nothing was timed. "Paper" was never built.

## Options

| design | gates a row | why not |
| --- | --- | --- |
| discharges as stored rows, in the timeline's order (paper) | about 100 | It takes 33 planes, or 1.85 GB for each of two snapshots, and 4,500 gates a row each night. The disk is full. |
| the same order, made by each query from the capped stays (paper) | 1,200 to 1,500 | It costs twice the operator below. |
| a default bound on the stays of a patient that overlap (paper) | about 200 | One long stay over many visits would fail the query for everybody. |
| **tests for a match in place of an aggregate that is only compared** | 500 for each bound | taken |
| **an operator for the first row after a computed day** | 633, and 2,700 products | taken |
| **the stored set of stays, within any query** | 36, and 13 for each bit | taken |

## What each change gained

Each column adds to the one before it.

| query | before | tests for a match | least keys | the stored set | the first row |
| --- | --- | --- | --- | --- | --- |
| `followup_after_discharge_by_race` | 49,741 | 21,632 | 3,321 | | |
| `follow_up_after_heart_failure_discharge` | 7,035 | 3,562 | | 2,257 | 1,776 |
| `sas_follow_up_after_discharge` | 2,573 | | | 1,590 | 1,109 |
| `follow_up_after_discharge` | 2,146 | | | | 1,009 |

**Tests for a match** (`refine/tested_aggregates.rs`). Authors group the pairs by the stay, take `MIN(days)` or `COUNT(visit)`, and then only compare that with 7 or 30. Any value between the same bounds gives the same answer.

**Least keys** (`translate/across_keys.rs`). Authors group by `encounter_id` without the patient. The policy then counts the distinct `MIN(patient_id)` of the groups, which took a sort of tokens. The first row with the least key now stands for its group, and a scan counts those.

**The stored set** (`optimizer/sets.rs`). It had served only queries that read nothing but stays. It is now an access path like a projection, so the groups by a stay sort 17 million rows and not 75. It takes no disk, since the query sets the switches.

**The first row** (`operators/src/dated/next_source.rs`). A length has 10 bits, so a table of 33 buckets of days reaches every discharge. One band is still cheaper, so a test for a match takes this operator only beside another that starts on the same day.

## What failed, and wrong guesses

- Extremes were first made tests wherever they could be. Where the groups have the patient, the timeline's own rules do better, and two queries became dearer. Those extremes are now left alone.
- The stored set first drew totals away from the clustered indexes, since the estimate of a total knew nothing of those.
- That estimate then kept other totals from their projections, at up to four times the cost. It now counts only against a set.
- One layer of rows took the set for a small gain, and the next did the same work on the timeline. A set must now save 40 gates a row.
- The judge at first never took the stored set: its small tables all have projections. A count of the plans showed that. `Sets::Stored` now insists on the set.
- A layer that had chosen the set was merged with the policy's counts, and so went back to the timeline.

## What is left

- The number of visits in a band after a discharge takes two sorts, and 7,700 gates. Their charges take 6,300.
- `r.encounter_id <> i.encounter_id` beside `MIN` costs 3,500, and beside two bands it can run out of operations and list the pairs.
- `readmission_after_friday_discharge` rose from 170 to 209. Its one band takes the first row, since the `MIN` that it came from counts as another reader.
- A band that ends a calendar month after a discharge takes a sort, and 3,800 gates.
- Groups by `encounter_id` alone still take a sort of the stays, which is 680 of the 1,776 above.
