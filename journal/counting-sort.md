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

By itself, on `e31de846`, with every count of patients exact:

| query | gates a row | rounds |
| --- | --- | --- |
| top_drugs_after_diagnosis | 366 to 170 | 1,673 to 509 |
| polypharmacy | 333 to 224 | 1,526 to 442 |
| most_dispensed_2025 | 421 to 146 | 1,804 to 373 |
| long_stays (a percentile by 530 groups) | 2,794 to 1,325 | 3,657 to 570 |
| costliest_admission_diagnoses | 2,801 to 882 | 232 to 253 |

Over the 150 queries of the five first-sight sets, the mean went from 3,069 to 2,815, and the geometric mean from 345 to 318. Over the analysts' 30, the mean went from 326 to 300. No query
got 15% dearer. So it does little for the load: the queries that set the mean sort for other reasons.

The first version, in `ed4d51c`, moved only eight bits of each patient's number, and so counted patients from below. That took `long_stays` to 810, but a count from below masks large cells (W1).

## Wrong guesses

- We meant to carry one flag for "a new patient begins" through the passes. But the flag for a pass takes a scan across chunks, which ends the stage, so it would have
  moved by itself, in as many rounds again. A number of 20 bits moves with all the rest.
- The first estimate of a stored index took every summed plane to have a copy there. It kept a plan of 2,362 gates for one that it thought cost 1,300.
- Percentiles by a few groups gain little from anything. A wider first digit, which all ranks share, took `median_stay` from 498 gates and 288 rounds to 411 and 209. Counting
  all six ranks of its quartiles in one histogram took another sixth. Finding the upper neighbour of a continuous percentile by a `MIN` costs as much as searching for it (paper).
- Leaving every count of patients by 256 groups or more to the grouping operator doubled a count by year and quarter, from 272 to 522. A patient's rows of one period lie together, so a plain scan finds the first.
  Periods no longer count towards that number.
- The first version took the greatest of several layers' counts of patients, which is right only as a lower bound. With more than one layer the planner now goes back to marking first rows.
- After a sort of the whole table it compared each row's patient with that of the row before, which may be padding. The number is now carried over padding, for about 100 gates.
