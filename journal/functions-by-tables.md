# Cliffs that were only spellings, and a search that ran out of steps

## The problem

With stored orders, 8% of the weight of `workload/` still cost over 1,200 gates a row, from some forty causes. Ranking those by their bytes found no cause above a tenth.
So a model wrote 84 probes of idioms that analysts use daily. It had read the planner, so they show what a mechanism gains and not how often it is needed.
They found worse cliffs than the survey had: an age by `AGE` or by days over 365.25, `GROUP BY TO_CHAR(d, 'YYYY-MM')`, and a correlated `COUNT(DISTINCT ...)` of three codes.

Figures are AND gates for each of 75 million rows, from `costs --guarded` with indexes on `encounter_id`, `dx_code` and `provider_id`, before and after that change. Named queries are in `workload/`. Nothing here was timed.

## Run the expression, and read its steps

The rules knew the functions that they had been told of. Now an expression of one integer or date is run on public wires, with a row for each of up to 2^18 values (`Steps`).
That assumes nothing of it, not even that it rises, and takes some 10 ms.

| what the steps tell | query | before | after |
| --- | --- | --- | --- |
| the bands of a sum of two rows in which a condition holds | 65 or older, by `FLOOR((d - MAKE_DATE(..)) / 365.25)` | 5,038 | 141 |
| | 18 to 64, by days; by `AGE` | 4,866; 5,132 | 515; 799 |
| | `children_on_antipsychotics` | 2,044 | 557 |
| that equal values of a function of the date lie together | patients by `TO_CHAR(d, 'YYYY-MM')` | 967 | 484 |
| | six different months, by that text | 613 | 130 |

`TO_CHAR` is now its parts joined together, each a small table, so its texts are listed as groups: 3,142 to 217 by the year, and 2,777 to 772 by the month, which is what `DATE_TRUNC` costs.
With 24 periods or fewer the cut cost more than it saved (114 against 181), since it names the period in all rows.

## Quotients

The same tables for a quotient by a constant, and Horner's rule for the last product of any other, were built twice at once. `number/scaled.rs` stayed.
The other, in `fddebbd4`, took a sum of days over 365.25 from 3,364 to 750, and `costliest_visit_share` from 13,799 to 11,092.

## The search

- **The sort was never tried.** Beside an equality, scans were planned first with sorts forbidden, and the memo kept those choices. The alternative "by sorting" then read them, and cost the same.
  Each attempt now has its own memo. A test of the nearest date was also turned back into the test for a row that it had come from, which failed as a cycle. `sepsis_discharged_alive_with_return` went from 2,402 to 986, and `hospital_acquired_pneumonia` from 2,185 to 953.
- **Running out of steps was the worst cliff.** Each hopeless enumeration takes 40 million of the 268, and the query was then planned by sorting alone, with all its pairs listed. After a third of the steps the search now sorts wherever it can.
  `pneumonia_readmission_excluding_deaths` went from 59,337 to 20,374, and `stay_of_readmission_against_index` from 36,277 to 22,408. Neither lists pairs now. This alone took 33 off the weighted mean of 563.

## Rules

| | query | before | after |
| --- | --- | --- | --- |
| two one-sided bounds: the extreme of one value, in the order of the other | old enough at a visit, and alive | 3,778 | 857 |
| a correlated distinct count of few values: a test for each | three conditions before a stay; in the year before | 33,362; 12,606 | 74; 188 |
| | `readmission_score_calibration` | 43,456 | 980 |

## Room for groups

Groups by a text have room for a row in every eleven, and that could be too large to send. Such a result now gets 65,536 rows, and fails if it has more.
A smaller threshold would spare more queries a long transfer, but would fail some that are answered today. Picking the first 65,536 rows cost 670 more than sorting all; compacting to them costs less than either.

## What failed, or was not built

- **Planning again with sorts after the scans had failed,** so that many cases could share one. It changed no query.
- **All the remaining steps for the second draft** of a very dear query. It changed none either.
- **`STRING_AGG` of any text,** with a fixed number of places and an error beyond. On paper 40,000 gates for ten codes, and real patients have more. Only listed texts are taken.
- **Less room for pairs with `patients`,** or a few matches in place and little room for the rest. Both fail on data that is answered today.
- **Shorter keys for a sort within patients,** by a prefix code of the patient and the row. On paper 14%.

## What is left

| shape | gates a row |
| --- | --- |
| groups by a column of each of two rows, with a window after a discharge and distinct encounters | 39,000 to 49,000; the pairs are listed |
| the number of pairs in a window after a discharge | 12,000 |
| visits, not patients, by bands of age on the raw `patients` with the hospital | 10,000 |
| `LAG` of a column, by the date and `encounter_id` | 3,800 |
| a mean of each patient's quotient | 3,000 to 14,000 |
