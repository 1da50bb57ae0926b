# A merge's disk

## The problem

With [three stored orders](orders-by-default.md) and a stored set, a load of 60 million encounters took 78 GB for three parties, and the night failed. The goal is 65.

We first watched the folders of a real network of 2 million encounters, each second, with every checkpoint by its task. Nothing lingered. What mattered was three facts that the count by hand had not put together:

- **A checkpoint takes three times the room of a stored plane.** Each party writes both its shares, where the store writes one share of three, twice. The merged rows waited in that form through all three sorts: 15 GB, and not 5.
- **A set was cut from the finished timeline**, whose last stage was therefore checkpointed too: 38 GB.
- **A task's outputs go together.** Row numbers, which are public, were made in the first stage and kept to the last sort, with all else of that stage.

`merge_costs` was wrong both ways. It counted the stored timeline as a checkpoint, gave `partitioned.sql` no counts and so no set, and took a stage's inputs to be freed as its outputs came.

## Options

GB of checkpoints a party at the worst moment of a night, counted at 75 million rows with `partitioned.sql`. Each row has those above it.

| | the job that merges | the job that derives |
| --- | --- | --- |
| before: one job | over 20 | |
| the rows are stored, and a second job reads them (which keeps 1.7 more in the store); sets are cut from those rows, 96 planes at a time | 6.8 | 7.6 |
| a stage's few lasting outputs are copied, which frees the others (`gates/src/lasting.rs`) | 6.8 | 7.4; but 4.5 and not 7.2 just before the timeline is written |
| row numbers wait for their sort | 6.8 | 6.3 |
| tasks that store come first | 3.4, measured. The count does not know of it | 6.3 |

Not built:

- **Checkpoints in the store's form.** All would take a third, but that sends 2/3 of a bit for each, or 15% more bytes a night, and is a new use of a protocol.
- **A file for each reader.** It frees what the copy frees, with a change to the scheduler, the workers and their messages.
- **Reading a finished timeline from the store within one job.** The stored shares are fresh ones, so all three parties would have to agree on which they read.

The second job also has secret salts for its seeds, so a first load no longer stores its smallest batch again to get some.

## Measured

`partitioned.sql` with the three orders, 60 million encounters, 32 cores without AVX-512, 11 GiB a party, one run. Four queries that use the orders and the set equal DuckDB.

| | seconds | most disk, GB | of that, checkpoints: measured; counted |
| --- | --- | --- | --- |
| first load | 647 | 35.3 | 30.0; 40.0 |
| night | **417** | 46.7 | 20.0; 18.9 |

The count for the load is a third too high. The night's seconds, read from the disk's course in steps of ten:

| | seconds | cores busy |
| --- | --- | --- |
| merging the rows | 60 | 85% |
| the set | 65 | 90% |
| the sorts: shuffles | 60 | 85% |
| their samples, one task each | 27 | 35% |
| their buckets, in four or five waves of 1,200 rounds | 150 | 60% |
| all else that is derived | 50 | 70% |

A shuffled bit took about three times the processor time of a gate. So the set, which is 9% of the gates, is 16% of the time.

**Since then, and not timed.** A sort's sample is dealt into 16 buckets of its own. Its longest path has 0.5 G gates and not 2.9, and 394 rounds and not 442, for 1% more gates in the sort. Large sorts of queries gain the same.
`trefoil dev up` also gives a party twice the memory on that machine, which halves the waves.

## OMOP does not fit in 65 GB

Its row has 3,529 planes. Counted for a night at 75 million rows, in GB a party (`merge_costs 1 --shares=ROWS`, with the rows that `judge omop-costs --night` prints):

| | a snapshot | the stored rows | checkpoints: merging; deriving |
| --- | --- | --- | --- |
| the preset | 26 | 18 | 114; 12 |
| with `lean.sql` | 9 | 5 | 27; 12 |

So the sets are no longer the cause. The passes of the merge are, and their count is an upper bound. A shorter row is the first remedy; storing each pass is the next.

## Wrong guesses

- We expected the copy of lasting outputs to lower the peak by itself. The stage that mattered had too much that lasted, half of it public.
- Further orders do not pay on `held-out` and `held-out-2`, whose weighted mean is 414 gates a row: 413 with `dx_group`, 411 with `(hospital_id, encounter_id)`, and 442 with `hospital_id`, by which the planner makes one query nine times as dear.
- Keeping an order up, with new rows found by the heads of blocks, would take a night from 15,600 gates a row to about 12,000 (paper). But it shuffles more planes than the sort does, and shuffles are the slow part.
