# Cheaper scans

## The problem

The busiest hour is bound by processors, and seven queries in eight do not sort. Their goal was a mean of 30 bytes a row and a p95 of 100, which is 80 and 267 gates.

Figures are gates for each of 75 million rows, with products after a stroke, by `costs --guarded --plans` over the 826 queries of `workload/` that did not sort at d4245a71, weighted.
**Nothing here was timed.** All those queries were in view, so the gain on new ones will be smaller.

| part of the mean of 167, by `explain`'s steps | |
| --- | --- |
| filters, and scans of a flag | 35 |
| expressions, mostly quotients | 25 |
| totals by group | 24 |
| a value in a band: days after a discharge, ages, and the same hospital | 21 |
| first rows, and carried values | 20 |
| folds by hospital, and a scan for each value | 11 |
| telling a patient's groups apart, mostly for the policy | 9 |
| comparisons with an extreme, mostly months | 4 |

No part is a quarter, so no one change could halve the mean.

## What each change gains

| after | mean | geometric mean | p95 |
| --- | --- | --- | --- |
| d4245a71 | 167 / 218 | 67.9 | 632 |
| thermometers, month and day | 158 / 206 | 61.5 | 630 |
| folds by kind, narrower bands | 150 / 199 | 60.3 | 553 |
| quotients by constants, tables over years, filters on a band | 139 / 188 | 59.6 | 544 |
| counts after a `LIMIT`; and the sets and orders of other work | 132 / 177 | 57.2 | 472 |

**The goal is missed.** By itself, in a whole query under the open policy:

| change | query | before | after |
| --- | --- | --- | --- |
| thermometers | one code; three; four whole years | 6; 15; 11 | 4; 6; 3 |
| month and day | one month of the year; patients by month | 85; 172 | 5; 41 |
| | a fill within six months; in the year before | 156; 165 | 89; 71 |
| a flag by kind | a woman's row at the same hospital | 75 / 93 | 56 / 91 |
| links within a block | the least birth year at the same hospital (that step) | 906 | 279 |
| buckets that a target can reach | aged 18 to 64 at a visit; 12 to 17 | 308; 469 | 170; 250 |
| a table for each digit | the mean of `days / 365.25` | 3,508 | 827 |
| a factor for each bit of the scale | the mean of `charge / length_of_stay` | 5,235 | 3,758 |
| a branch's value in the filter | `children_on_antipsychotics` (guarded) | 1,972 | 547 |

- **Thermometers** are those of ed4d51c, without its indexes. The year and every narrow `NOT NULL` column of a dated table get digits of three bits. That and the month take 57 planes, on 482.
  `dx_code` keeps its pairs: 9% of the survey reads it, against 60% for `dx_group`, and nibbles would take 54 planes to save 6 gates.
- **Month and day** travel with a date only if the query reads months. Nine unused wires on every carried date would cost no gate, but a third more planning.
- **Folds by kind** compared and combined every pair in a block. Now a row points to the last one of its kind, and combines once. The links serve all folds by that column.
- **A quotient by a constant** is linear but for one floor. So each digit of the dividend has a public quotient and remainder for each of PostgreSQL's scales.

On a network of 300,000 encounters under a study, all 30 of the analysts' queries had DuckDB's answer.

## The policy

| guarded, with products | open | before | after |
| --- | --- | --- | --- |
| `top_inpatient_groups` | 98 | 548 / 1,085 | 259 / 259 |
| `comorbidity` | 107 | 554 / 1,093 | 268 / 270 |
| `readmitted_elsewhere` | 423 | 4,292 | 440 |
| `distinct_demographics` | 130 | 632 | 175 |

The first two count patients after the `LIMIT`. The third sorted because its layer was merged with the policy's, and its term then forgot the filter that had let it skip peers. The fourth now tells values apart in the projection.
No mask changed.

[X1021](bugs/X1021-some-counts-of-patients-are-dear.md) stays open. By 18 hospitals, each cell with a condition of its own takes 34 gates to find first rows and 13 to count them, so three such cells pass the 100 that are allowed.
`seasonality_of_acute_visits` joined the list although it fell from 257 to 169, since its open cost fell from 127 to 39.

`sequence_symmetry` and `readmission_by_diagnosis` fail under a study on small data. We read them, and did not run them: one has a `HAVING` on two counts that can be small, and the other is ordered by a rate whose numerator can be.
Rule 4 asks for that failure, and an answer would tell of the small cell.

## Not built

All on paper.

| idea | why not |
| --- | --- |
| count up to 11 from blocks, and exactly only in the 21 blocks of a rare group | to bring those blocks together takes 9 gates a plane, or 54 before the first cell. With 530 groups they are half the table |
| a stored flag for a patient's first row of each code | right only if the filter is on the patient alone: 1.3 off the mean |
| stored ranks of `encounter_id` within 32 rows, for ties | 150 / 170 becomes 25 / 110, for 5 planes and 620 gates at night: 2 off the mean. The next to try |
| a key's sums kept narrow, but for the last key of each block | a count goes from 55 to 29, a charge from 204 to 176 |
| comparing a page's key by digits | 5 gates for 9, but 28 products for 9 |
| a smaller table for the days after a discharge | each row reads a secret place of 1,024 days. We found nothing under half a product for each bit of that table |

## What went wrong

- Splitting every table between digits took `geometric_mean_stay` from 6,800 products to 11,200. Now four ways are counted, and large tables keep the old one.
- Tabulating an expression of the month over all 960 months made it dearer than before. The operand is now the coarsest date that has the fields which are read.
- Putting a branch's value into the filter also replaced the branch's own condition, where the key was that condition. The judge found it before it was merged.
- Counting after the `LIMIT` cost more than it saved where sums cluster the rows anyway.
- Scans that became 2% cheaper displaced a sort of a third of their bits, since products weigh as much. A sort now also wins if it sends under half.
