# The spliced night

## The problem

At 75 million rows a night of 44,000 took 596 s, since it merged and sorted everything again. The disk's peak was 65.6 GB, at the night's end: 46.6 of timelines, 5.2 of uploads and 13.8 of checkpoints.
A profile of the same commit found 16% of the time in waits for the disk, and 12 to 15% of the processors in checkpoints.

All figures are counted by `merge_costs` at 75 million rows, unless they say otherwise. Gates are for each row, and a pass takes each row through one move.

| gates; passes | before | a plain night | `--update` of encounters |
| --- | --- | --- | --- |
| the timeline, with its derived planes | 3,714; 0 | 1,681; 14 | 3,367; 83 |
| the set | 1,661; 31 | 507; 1 | 888; 3 |
| orders by the encounter, the code and the provider | 8,803; 48 | 3,511; 111 | 3,699; 120 |
| the order by the diagnosis group | 1,391; 43 | 943; 37 | 1,005; 40 |
| the order by the hospital | 749; 16 | 498; 10 | 498; 10 |
| projections | 1,963; 8 | 681; 8 | 863; 11 |
| clustered indexes and the timeline of keys | 2,521; 26 | the same | the same |
| **all** | **20,808; 178** | **10,348; 214** | **12,846; 297** |

[The shuffle's page](../docs/shuffle.md#the-splice) has the design and its argument.

## Options

| question | chosen | the others, on paper unless a commit is named |
| --- | --- | --- |
| How do the rows move? | within windows: 2.2 gates a plane, in the stage that stores them | A move between chunks takes 4.1, and hands all rows on three times. A shifter takes 16. |
| How are the ranks of a window made? | from flags, so they are a permutation for any flags | To add a running XOR to the old ranks saves about 130 gates an order. It is a permutation only if the search was right. |
| How are blocks fetched? | A task has one offset of every block, so two compactions within tasks do it. | A placement between chunks costs twice the bits. A network costs four times. |
| Where are an order's flags found? | from each new row's two neighbours | To move the columns and the keys' numbers once more costs 1,200 gates a night. |
| What becomes of an update's old rows? | They leave at once. | If they were blanked where they lie, a key's first row could be blank. Every plan assumes that it is not, and the patient and the day would stay. |
| How are the gaps closed? | by one move from the old rows, in place of the window | A window and then a compaction, with all rows sorted to find them, took 16,927 gates in all (counted; the first commit of this work has it). |
| How are an update's rows found? | in the stored order by their key, for 615 gates | A sort of all rows takes 3,400. Other tables are cut out and sorted, so updates to all three take 14,234, where they took 25,465. |
| Which job derives the planes? | the first, which stores the whole timeline | Rows that were stored for a second job took 5 GB until the night's end. |

One entry can name any number of rows, so no window is wide enough for deletions. That is why an update moves a plane for 5.1 gates, and a plain night for 2.2.

## What each further change gains by itself

| change | gain |
| --- | --- |
| A first load sorts its keys, and moves its rows once. | 35,520 gates become 22,556. |
| A withdrawal or a refresh merges only keys. | 23,708 gates become 21,317, and what it adds to the disk falls from 42.7 GB to 29.3. |
| A sort for an order carries only its key, and counting gives ranks without a last move. | The narrow orders fall by 640 gates, and the wide ones rise by 480. The widest sort's checkpoints fall by a fifth. |
| An order begins when the one before has been searched. | 4,888 rounds become 4,160. |
| A merge writes only at cuts on folders too, while its outputs fit in memory. | A party writes 5.8 GB of checkpoints in a night, and not 71. Before the splice it wrote 157. |

## The disk

GB that a merge adds at all three parties, beside 25.7 at rest. The new snapshot is 20.5 of them.

| | before | if all is written | with cuts |
| --- | --- | --- | --- |
| a night | 28.6 | 23.8 | 20.6 |
| a night of updates | 36.7 | 26 | 22.7 |
| a night in which patients withdraw | 37.5 | 28.5 | 24.4 |
| a first load | 40.0 | 28.9 | 24.4 |

The second column leaves out the stage that stores the timeline, whose inputs go as its outputs come. The third needs 4.5 to 8.3 GB of a party's memory, and came from a copy of the scheduler's rule in `merge_costs`, which was not kept.
The first column lacks [the checkpoints that stayed until a job's end](bugs/X4560-stored-stages-keep-their-checkpoints.md), which were 11 GB in the measured night.
The sixth order, by the hospital and the encounter, came later. With it a night has 11,598 gates, one of updates 14,160 and a first load 25,967, and each snapshot has 0.7 GB more.

## Timed

Nothing was timed at full size. These are single runs at 2.1 million rows, which have no clustered indexes, in the profile `quick`, with 5 ms each way.
The three parties shared four cores with other programs, so the figures are the nodes' processor seconds.

| | first load | night | `--update` of encounters |
| --- | --- | --- | --- |
| before | 417 | 259 | 340 |
| the splice, with a sort to find an update's rows | 421 | 126 | 211 |
| with those rows found in their order, and a sorted load | 325 | 126 | 180 |
| with the sixth order and a third of the memory | 414 | 127 | 160 |
| that order, with cuts and with stored results apart | 292 | 121 | not timed |

In the last run the disk's peak was 927 MiB in the load and 1,023 in the night, where it had been 1,857 and 2,276. Its update lost a worker, reached 1,270 MiB, and left the right counts.

## Wrong guesses

- The study expected an order to cost 750 gates. With today's moves it takes about 900, and 7 for each bit. So an order of five bits is still counted anew.
- A plane that was compared with the row before was handed on twice, once shifted. That had never shown, since such planes were stored ones.
- To derive records among all rows, and not in the projection, seemed to cost only 650 gates. Their scans took 14 GB of checkpoints.
- We first took the 11 GB that the count lacked for slow deletions. A list of a real job's files showed their cause.
- The cuts first had no room on folders, where a cache got only what the largest stage left over.
- A failed secret check first ended its task as a crash does, which is tried again. A reviewer found that, and it now raises the alarm.
- The first test of equal traffic failed, because the uploader pads a table to the bound on its keys. The two networks then had other public sizes.

## What is left

- Clustered indexes are a quarter of the night. Each opens its ranks twice, which is about 190 gates in all.
- A night of more rows than a chunk has is not spliced. That is about 1.8 billion rows at this rate of growth.
- A night of deletions alone, and a table whose key has no order, still sort to find their rows.
- To give the largest table another first index still adds 60 GB of checkpoints.

## A first load of a hundred batches (X4820)

The last job of a merge took 24 batches at most. So the smallest 77 of 100 went through the merging network into a part, and the last job then sorted all rows anew. These figures are counted from the plans, for 100 batches of like size. They are the gates that a party sends, without the moves.

| | before: the part, and the last job | the largest plan | after: one job | its plan |
| --- | --- | --- | --- | --- |
| Tidewater, 75 million rows | 197 and 72 GB | 82 MB | 72 GB | 17 MB |
| OMOP, 75 million rows | 1,561 and 188 GB | 1,015 MB | 188 GB | 25 MB |
| Tidewater, a billion rows | not counted | | 1,147 GB | 20 MB |

The bound of 24 is there for the plan of the network, and a sort only lays its batches end to end. So a merge into empty timelines now takes up to 128 at once, if they are better sorted and the part would have had most of the rows (`is_sorted_at_once`).
The smallest batch is still stored again first, for the seeds. To give the part's job seeds would have sorted most rows twice, and was not built. Over 128 batches, and a large load into timelines that have rows, go as before.
The test is `a_first_load_of_many_large_batches_is_sorted_at_once`, with 50 batches and a million rows on real nodes. Nothing was timed.
