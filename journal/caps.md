# Caps, and a bound on patients

## The problem

Rules for single shapes did not carry over to new authors' queries. A shorter timeline does, but [partitions](sets.md) get theirs by making each batch's counts public, so the benchmark's schema had none.
Nothing bounded the patients either. The rows of `patients` do not, since the generators' hospitals have up to 3.5% more distinct keys than such rows.

Figures are counted and not timed. They are gates for each of 75 million rows by `costs --guarded`, over 1,422 queries in the ten folders of `workload`. Each folder counts a tenth, and within it each query by its weight.

## The design

A hospital pads its own batch until a bound that the schema fixes holds, and the batch's check proves it. [The ingest README](../crates/ingest/README.md#why-caps-and-the-bound-on-keys-hold) has the argument.
A cap is stored as one more grid of a partition's counts, so sums, changes of the schema, the check and the planner needed almost nothing new.

## Which caps

We first meant to take 8% for stays and 5% for observation, from `workload/analysts/generate.sql`. The other generator, and `trefoil synth`, would then have padded every batch 2.04 times.

| share of encounters, % | ED | IP | OS | TH | distinct patients beyond the rows of `patients` |
| --- | --- | --- | --- | --- | --- |
| `workload/generate.sql`, the largest of 18 hospitals | 22.8 | 16.2 | 10.3 | 12.6 | 0.4% |
| `workload/analysts/generate.sql` | 14.4 | 5.4 | 3.0 | 6.8 | 2.6 to 3.5% |
| **the caps** | 24 | 17 | 11 | 14 | |

Those shares were measured at 4 million encounters. No first load needs padding for these caps. A night of 2,000 encounters from the first generator sometimes needs a few percent.

## What each step gives

Disk is one snapshot's growth in all three parties. A merge holds two. A night was 1,231 G gates.

| | mean | p95 | disk, GB | night |
| --- | --- | --- | --- | --- |
| no caps | 315 | 1,122 | | |
| caps alone, with working sets | 245 | 916 | 0 | the same |
| **and `patients` with IP stored** | **229** | **837** | 1.7 | +10% |
| or `patients` and `medications` with IP | 227 | 800 | 2.7 | +11% |
| or `patients` with ED and IP | 230 | 837 | 3.3 (paper) | |
| both sets without `medications` | 225 | 837 | 5.0 | +18% |
| the second and the third set | 223 | 777 | 6.0 (paper) | |
| the tighter caps, with two sets that have `medications` | 208 | 736 | | |

The set with `medications` also raises a night's checkpoints from 6.8 to 8.2 GB, where the chosen one raises them to 7.0. The worst query stays at 66,590, since it reads every setting.

**No larger set is cut by a stored move.** All working sets together are 13 of the mean, spread over a dozen choices of rows. The commonest, `patients` with ED, is 3.3. A stored move for it would save about half of that (paper), and lengthen each night.

The next figures are of four folders: `queries`, `analysts`, `held-out-4` and `held-out-5`. Self-service answers 224 of their 239 queries.

| mean / p95 | no caps | caps and the set |
| --- | --- | --- |
| under a study | 211 / 665 | 139 / 386 |
| the same after 365 nights of 44,000 rows, for each of 92 million rows | 214 / 668 | 141 / 395 |
| the 224 under a study | 136 / 475 | 105 / 368 |
| the 224 in self-service | 268 / 1,014 | 186 / 664 |

The overflow flags add less than 0.1 to the mean. OMOP's preset has no column of a few listed values, so it has no cap. Its `person` gives the bound on patients.

## Options

**A ladder of shares**, from which a batch would prove the tightest, would suit both generators. But the rung is a new public number, and so a partition under another name.

**Which batches pad to their patients.** Nearly every row of a night has its own patient, so that padding would double it. Padding only where it is cheap would show one more bit of the rows.
So the rule reads only padded sizes. The price is that a year of nights takes the bound from 8% of the rows to 25%. A large batch whose rows nearly all have different patients is still doubled, and `upload --check` says so.

**Where a cap is declared.** 2fc72f49 refuses to read a schema with an unknown word in a column's comment, and takes `partition` with further words for a partition. In a table's comment it only marks the table as sensitive, which its uploader ignores.

**A batch's MAC covers its padding.** So a batch of the earlier uploader would have looked like other rows when it was repeated, and could not have been sent again once it was lost.
The uploader now compares under both paddings, and the parties tell it which one a lost batch had. To let a batch return with other claims would have been simpler. But a later withdrawal would then add up claims about rows that the timeline does not have.
The earlier uploader cannot repeat a batch that this one has padded further, nor send again a lost one that claims a bound.

## What is left

- A cap lowers the default `join_rows` of a join of stays, as a partition does. Such a join can now pass its bound where it did not, and must then be asked with a larger one.
- A new cap gains little on a running network until the hospitals refresh, since their earlier batches count in full.
- Bounds that only size a counter or a sort have no overflow flag. The judge checks them ([U16](bugs/U16-no-test-checked-the-bounds-on-rows.md)).
