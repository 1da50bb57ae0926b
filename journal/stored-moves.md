# Stored moves

## The problem

A query that moved rows into a stored order first shuffled and opened the stored ranks. That took 139 gates a row before the first plane, and twelve passes in all. A clustered index did the same within its chunks (K4220).
The permutation is the same for a whole snapshot, so a merge can do that work once. [The shuffle](../docs/shuffle.md#a-stored-move) has the design and its argument.

## Options

| where the permutation is kept | disk, in copies of a list | stages | why not |
| --- | --- | --- | --- |
| three seeds, and the opened list at all parties | 3, or 6 in today's objects | 5, and 2 to change the chunks | An object with three holders needs its own repair, backup and commitments. The list also takes a fourth exchange. |
| three seeds, and the list in secret shares | 2 | the same | Each query would open it again, for 27 gates. |
| seeds from the salts of the first job's rows | | | Those rows are deleted. Two runs of the second job would also share them. |
| **two seeds, and a list that is the third pass** | 2 | 4 | |
| halves with a check by stored keys, at 1.33 bits | 5 times as much | 4 | It needs a new check, which nobody has reviewed. |

In the chosen form each secret has two holders, as any share has. So it is one dataset, and repair, backups, leases and erasure did not change at all. The store got one new form of object, which holds only the seeds.

A pass used to need a power of two of chunks, so a move began and ended with a route. The counts are now drawn for any number of chunks. The first pass so runs in the stage that makes its planes, and the last in the one that reads them.

## A move, timed

One worker for each party ran a job on 16 chunks of 2^20 rows, over loopback, in the profile `quick`. The machine was overloaded, so the figure is processor time: nanoseconds a row for the mean party, as the least and the most of three runs.
All rows already have [the faster pass](../docs/shuffle.md#a-pass). The subset has 9% of the rows.

| planes | 1 | 4 | 8 | 16 | 32 | gates a row | flights; stages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ranks, opened by the query | 338 to 394 | 330 to 370 | 351 to 376 | 322 to 371 | 398 to 442 | 124, and 4.1 a plane | 27; 8 |
| **a stored move** | 76 to 96 | 82 to 95 | 99 to 112 | 128 to 157 | 203 to 217 | 4.1 a plane | 14; 4 |
| the same, back | 91 to 101 | 84 to 109 | 106 to 119 | 148 to 151 | 216 to 226 | 4.1 a plane | 14; 4 |
| a stored move to a subset | 69 to 73 | 62 to 82 | 83 to 91 | 113 to 116 | 173 to 194 | 3.8 a plane | 15; 4 |
| switches to that subset | 10 to 12 | 28 to 33 | 59 to 68 | 114 to 124 | 234 to 258 | 11.5 a plane | 30; 3 |

**The switches stay.** For one flag they take a seventh of the time. The two meet at about 14 planes. A projection has both, and a call with 12 wires or more takes the stored move, which sends a third of the bits.

## The workload, counted

The figures are the mean and the p95 of gates a row, by `costs --guarded` at 75 million rows, with each set of `workload/` weighing the same. *Work* is the mean of gates and products, plus 22 for each pass of a row.

| step | gates | work | queries whose work falls by 3%; rises |
| --- | --- | --- | --- |
| before | 319; 1,174 | 418; 1,770 | |
| stored moves | 305; 1,106 | 402; 1,724 | 145; 12 |
| and joined passes | 305; 1,106 | 390; 1,656 | 87; 0 |
| the same, if projections had only switches | 307; 1,123 | 390; 1,656 | 7; 15 |

**Joining passes** gained almost as much work as storing the moves, and we had not planned it. A pass costs the same for one plane as for eight, and operators ask for their planes in several calls.
Calls with equally many passes before them cannot depend on each other, so `gates/src/order.rs` makes them one batch, if that saves more than the flights that it adds. It applies to sorts too: `transfer_routes` fell from 310 passes a row to 25.

`Memo::least_to_move` and `Search::least_to_move` did not have to fall. They already counted only the passes, and a stored move still has those.

## Orders

Each was counted by itself, before there were caps. The night is in gates for each stored row, and was 16,800. The disk is that of three parties with two snapshots.

| order | fall in the mean; the p95 | night | disk, GB | |
| --- | --- | --- | --- | --- |
| `hospital_id` | 3.2; 57 | 750 | 1.3 | added |
| `dx_group` | 2.4; 33 | 1,390 | 1.3 | added |
| `hospital_id, encounter_id` | 3.2; 33 | 3,220 | 1.4 | It does not repay its night at 400 queries a day, and would pass the disk's limit. |
| `hospital_id, provider_id` | 2.3; 0 | 2,270 | 1.4 | The same. |
| `drug_id` | 0.5; 0 | 1,830 | 1.3 | It draws queries from the short table of medications to all rows, and their work rises. |
| `hospital_id` after `encounter_id`, in place of that order | a rise of 41 | | | Rows of one encounter are then not in the patient's order, so most uses sort again. |

With caps, the two that were added take 222; 829 to 219; 799, for 12% more gates at night. At 400 queries a day that repays only 60% of their night, so they are for the p95. An order by `dx_code` within the patient, and one of medications alone, need new kinds of structure, and were not built.

The moves themselves add 4% to a night's gates. With the two orders, the disk's peak grows by 3.9 GB (counted). An order keeps five low bits of each rank beside its move, which `Heads::fetch` reads.

## Wrong guesses

- We expected the new orders to harm no query. With an order by the hospital, joins on the hospital and the encounter took the first column that had an order, and cost three times as much (B4300).
- With that order, every total by the hospital was also planned in it. That doubled the planning, and sorted a tiny table. Only a column of over ten bits is now grouped in its order, which gives up 1 gate of the mean.
- We expected a lower bound in the planner to be in the way, and the switches to go. Neither was so.

## What is left

- The planner counts joined calls apart, so it overrates plans with many. It still takes an order where a count by few groups would do with less work, as in `rare_disease_reach`.
- A worker's cache charges a full plane for each plane of zeros that it reads beside a list.
- Nothing here was timed at full size.
