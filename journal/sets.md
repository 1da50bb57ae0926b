# A query pays for the rows that it reads

## The problem

A query sorted or scanned all 75 million rows, though its text often shows that it reads one table, one setting or two years. With OMOP's tables that is worse: most rows are measurements, which few cohorts read.

Figures are counted, not timed: bytes a stored row by `costs --guarded`, as geometric mean / weighted mean / weighted p95, on `workload/held-out` and `workload/survey`. Counts of partitions are those that
18 equal hospitals would declare, with the shares of `workload/analysts/generate.sql`.

## What each step gives

With stored orders by the encounter, the code and the provider:

| | held-out | survey | stored, for three parties |
| --- | --- | --- | --- |
| no sets | 20.5 / 53.4 / 278 | 19.1 / 65.9 / 253 | |
| **working sets by tables** (`schema.sql`) | 20.4 / 53.3 / 278 | 18.9 / 63.6 / 253 | |
| and a stored set of `patients` with `medications` | 19.9 / 53.1 / 278 | 18.5 / 62.9 / 253 | 2.8 GB |
| partitions, with bounds and working sets alone | 18.9 / 43.4 / 124 | 17.3 / 40.6 / 139 | |
| **and `patients` with IP** (`partitioned.sql`) | 16.8 / 40.5 / 124 | 15.4 / 38.5 / 128 | 2.6 GB |
| and with `medications`, and with ED, IP, OS and `medications` | 15.5 / 38.9 / 124 | 14.1 / 36.5 / 125 | 13.5 GB |

A timeline is 30 GB, and a merge holds two. That decided against both larger choices. Before the orders, five more stored sets, three of them by recent years, took another 2% off the mean.
The worst queries, at over 8,000, read every encounter and gain little.

**Tables alone give almost nothing on Tidewater**: nearly every query reads `encounters`, which is 80% of it. With partitions 88 of the 701 queries cut a working set, and 33 run on the stored one. The cuts themselves are a tenth of the mean.
Of the other queries that name a setting or a year, most also ask for a diagnosis "ever", which reads all encounters.

## Options

**How a plan gets onto a set.** The planner reads stored planes in a dozen places. Teaching each of them a second source would have touched every rule's costing. It plans for smaller `Sizes` instead, and `Circuit::substituted` then puts the set's wires
in place of the stored ones. That also says exactly which planes to cut. A shuffle is named after its key's wires, and keeps that name. So a cut is made only to fewer rows: the plan's wires then have another shape than the cut's, and no name is shared.

**Where a stored set lies.** Projections are packed into the timeline's chunks. A set has a dataset of its own, so that a task reads one chunk, and a query reads none of the timeline. The manifest and repair took that with two changed lines.

**How a merge makes one.** It cuts it from the finished timeline, by the code that cuts working sets. Merging each batch into the old set would be cheaper where the set is small (paper), but deletions, withdrawals and changes of the schema would each need a second way.
`patients` with `medications` takes 1,010 gates a row by a shuffle, and 2,350 by the butterfly in a merge that has no seeds.

**Projections stay.** They move a bit between a small table and the whole timeline within one query, which a set cannot.

**Counts by absolute years, in a grid that follows the upload's year.** Cells for all 80 years of the domain would pad every setting by 1.5 million rows, as no bound is under 1,024. Years that the schema lists would run out, and a new list
would void all history. So each grid says where its boxes begin, and a snapshot adds up the grids of the same form.

**Sixteenths of a tiny batch are exact counts.** A batch of 16 padded rows would have stated each setting to the row. Under 1,024 rows it now states nothing.

**A withdrawal does not subtract.** The sums do not say whether a batch's counts went into them, or were voided by a change of the schema. A wrong subtraction would drop rows. The batches that stay are added up anew.
For that, a lost batch must be sent again with the same counts, so the parties tell the hospital its year.

## Wrong guesses, and what is left

- We expected the stored set of the small tables to matter on `schema.sql`. Their projections already did nearly all of that. No set is now chosen whose tables all have one.
- Bounding the scan planner's totals by their filter's partitions took 0.7% off the mean. Its windows and joins across keys still sort the whole timeline, whatever their filter.
- Planning took 55% longer with partitions while every query over 100 gates a row tried a cut. It now tries one only if the rows that it drops could pay for it.
- A test altered the first gate that a party sent, and the query passed. That gate was of the previous, failed job.
- A cut moves every plane that the plan reads, at 4.3 gates each. Working a filter out before the cut, and moving its one bit, might save a fifth of a cut (paper).
- A date that a join bounds, as in "within 30 days of a stay in 2024", does not narrow the other side's years.
- A cut by a shuffle adds about 100 rounds, and a set has no stored orders. Five queries now take 450 to 1,500 more rounds, for fewer bytes.
