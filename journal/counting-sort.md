# Many groups, and narrow keys

## The problem

Of 120 cohort queries, those that set the p95 grouped by a code. Counting side by side costs half a gate for each group and summed bit, which is 2,300 for charges by
530 diagnosis groups. The only other way was a sample sort of the whole table. It compares 26 bits of row number beside the key, so a key of 5 bits cost 1,500 gates a row,
and one of 12 bits 1,900, in 1,200 to 3,000 rounds.

Figures are AND gates for each of 75 million stored rows under the default policy, from `costs --guarded`.

## Options

For a count and a count of distinct patients by 4,095 drugs, for each row of `medications`. The first and the last are counted, the others on paper.

| | gates | rounds | |
| --- | --- | --- | --- |
| sample sort, move back, sort again, scan, compact | 3,300 | 1,600 | as it was |
| a stable partition by butterflies for each bit, in blocks | 1,400, and 120 for each summed bit | 400 | no shuffle, but a sum of charges costs as much as before |
| a counting sort of the whole table, then as before | 2,400 | 1,100 | a move between chunks sends twice the bits, and ranks are 27 bits long |
| ranks stored by the merge | 300 | 200 | a merge cannot shuffle, so it would take a sorting network each night |
| **a counting sort in each chunk, with markers** | 930, and 8 for each summed bit | 400 | |

**Ranks** take about four gates for each value of a digit. Each row has to pick the 20-bit start of its own value, which is a product for each value and bit.
Winograd's trick halves those, since no row has two values and the starts are shared by 32 rows. Digits of 4 or 5 bits are then cheapest.

**Markers.** After the sort nobody knows where a group begins, and a scan of wide sums over all rows would cost as much as the sort. Padding each group to whole runs needs its
count, which is what is being computed. But a run's length of markers before each group does as well with no count: no run then has rows of two groups.

**Patients** cross chunks. Each chunk says, for each group, whether its first and its last patient are in it, and one small task takes out the repeats.

The sort of a whole table by counting is kept for keys of up to about 8 bits, such as the hospital. There one flag tells where patients begin, in place of a number of 27 bits.

## What it gave

| query | gates a row | rounds |
| --- | --- | --- |
| top_drugs_after_diagnosis | 366 to 174 | 1,668 to 643 |
| polypharmacy | 333 to 224 | 1,527 to 562 |
| most_dispensed_2025 | 420 to 150 | 1,799 to 593 |
| long_stays (a percentile by 530 groups) | 2,794 to 810 | 3,652 to 629 |
| costliest_admission_diagnoses | 2,362 to 823 | 158 to 442 |

## Groups that should have been few

Forty-eight more queries were written as an epidemiologist would. The worst sorted only because a key's range was not known. In blocks of four:

| key | before | after | the rule |
| --- | --- | --- | --- |
| `FLOOR(charge / 1000) * 1000`, where `charge < 20000` | 5,185 | 106 | a filter's bounds pass through arithmetic |
| the week of a date in two years | 2,602 | 425 | the same |
| tenths of a possession ratio | 949 | 71 | `LEAST` bounds a fraction; the last date of some rows is no earlier than their first |
| quarters of follow-up (`kaplan_meier`, without blocks) | 688 | 302 | the same, and a condition such as `death IS NULL OR death >= t0` |
| a patient's number of visits | 630 | 303 | patients with 256 rows lie 256 rows apart, so they are gathered by XOR and not by a compaction |
| `dx_code`, with the policy's patients (`e62_subcodes`) | 3,712 | 2,565 | a stable sort by the group keeps its patients in order, so one sort does for both |

`high_cost_persistence` ranks patients by cost in each of two years and joins the two. It went from 53,064 to 2,815: the ranks come back to the timeline, and a year that the filter
fixes makes no group.

A prefix such as `LEFT(dx_code, 1)` still cannot be listed, since a character of UTF-8 has a million values.

## Wrong guesses

- We meant to carry one flag for "a new patient begins" through the passes. But the flag for a pass takes a scan across chunks, which ends the stage, so it would have
  moved by itself, in as many rounds again. A number of 20 bits moves with all the rest.
- The first estimate of a stored index took every summed plane to have a copy there. It kept a plan of 2,362 gates for one that it thought cost 1,300.
- Percentiles by a few groups gain little from anything. A wider first digit, which all ranks share, took `median_stay` from 498 gates and 288 rounds to 411 and 209. Counting
  all six ranks of its quartiles in one histogram took another sixth. Finding the upper neighbour of a continuous percentile by a `MIN` costs as much as searching for it (paper).
- Expected counts from a table of rates (`standardised_inpatient_mortality`, 4,600) divide the rate out at every row. A rule that counted the strata first was written and taken out
  again: it could not tell how many values a column of a shared CTE has, so it never applied.

## What is left

| shape | gates a row, in blocks of four | why |
| --- | --- | --- |
| a percentile over a join to the raw `patients` | 9,000 to 13,000 | the pairs are listed; weighing each row by its 23-bit number of matches would be 2,200 to 4,000 (paper) |
| `COUNT(DISTINCT encounter_id)`; groups by `dx_code` or `provider_id` | 2,100 to 3,100 | one sample sort |
| quartiles of charges by a few groups | 1,700 | six searches of 30 bits |
| distinct patients by all 530 diagnosis groups | 530, and 1,140 products | a scan for each group; the stored index would need a plane for where patients begin in it |
