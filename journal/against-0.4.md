# The fixes and the work on speed, timed against 0.4.0

**The problem.** This round's first 115 fixes were not timed. Several add a job to a command, and [the status](status.md) named seven suspects.

**The first load, a plain night and `status` cost what they did. Three guarantees cost more:** the erasure of keys, the count of a list, and the check of a new unique key.
A patient's withdrawal no longer sorts the orders again, which more than pays for its count at 3.75 million rows.
With the work for separate machines, [the load, a night and the hour](#the-load-a-night-and-the-hour) lose nothing on one machine, and gain 7 to 14%.

## The method

Both commits are built with `cargo build --release`, on a machine that runs nothing else. They then take turns, three times each, with the newer commit's scripts:

    TREFOIL=old/trefoil SEED=6140 bench/changes 3000000
    TREFOIL=new/trefoil SEED=6140 bench/changes 3000000

The scripts need DuckDB's Python package. `bench/changes` uses the commands that members use, on 18 hospitals with `workload/schema.sql`, two workers a party, 5 ms each way and the open policy. After each step, totals of all three tables must be DuckDB's. All were.
All three parties shared 32 virtual cores of an AMD EPYC without AVX-512, and 128 GB. Each figure is a median, with the range in brackets.

## The fixes

0.4.0 is 295a1301. *The fixes* are 2429fcd7, which has all 115. *Kept up* is f044574c, which adds only [the cheaper withdrawal](#a-withdrawal-keeps-the-orders-up).
Each took turns with 0.4.0 on a machine of its own, with the seeds 6140 and 6141. The column of 0.4.0 has all six of its runs.

| 3.75 million rows: the command's wait, s | 0.4.0 | the fixes | kept up |
| --- | --- | --- | --- |
| the first load | 41.2 (40.6 to 43.5) | 41.1 (40.9 to 45.4) | 41.5 (40.9 to 42.9) |
| a plain night | 24.0 (23.8 to 25.0) | 24.3 (23.9 to 25.0) | 24.4 (24.1 to 24.4) |
| `status`, five times | 1.12 (1.11 to 1.12) | 1.12 (1.11 to 1.12) | 1.12 (1.11 to 1.13) |
| one patient's `withdraw --wait` | 39.0 (38.4 to 39.3) | 43.1 (41.9 to 43.3) | **30.9** (30.6 to 31.3) |
| 18 lists at once, each of 0.5% of the patients | 35.6 (35.3 to 36.8) | **49.4** (48.7 to 49.6) | 37.9 (37.7 to 38.0) |
| the same, until the nodes are quiet | 44.9 (44.0 to 45.7) | 56.5 (55.8 to 56.9) | 45.1 (45.1 to 45.6) |
| a night of updates under those lists | 30.2 (29.7 to 30.9) | 29.9 (29.4 to 30.4) | 30.2 (29.9 to 30.8) |
| the same, until the nodes are quiet | 31.3 (30.7 to 32.2) | **37.8** (37.3 to 38.6) | **38.4** (37.8 to 38.7) |
| a new unique key on `encounters` | 1.6 (1.5 to 1.6) | **20.1** (19.6 to 20.9) | **19.8** (18.7 to 20.4) |

| the processor time of the nodes and the clients, s | 0.4.0 | the fixes | kept up |
| --- | --- | --- | --- |
| the first load | 632 (604 to 673) | 635 (619 to 660) | 638 (619 to 646) |
| a plain night | 231 (221 to 239) | 241 (228 to 241) | 234 (231 to 241) |
| one patient's withdrawal | 504 (496 to 517) | 521 (498 to 551) | **290** (286 to 304) |
| 18 lists | 605 (593 to 639) | **715** (705 to 734) | **479** (474 to 482) |
| a night of updates under lists | 294 (284 to 307) | **379** (377 to 409) | **393** (376 to 397) |
| a new unique key | 1.5 (1.3 to 1.6) | **314** (306 to 315) | **307** (277 to 319) |

| 125,000 rows: the wait, s | 0.4.0 | kept up |
| --- | --- | --- |
| the first load | 5.27 (5.26 to 5.30) | 5.35 (5.30 to 5.37) |
| a plain night | 2.89 (2.86 to 2.94) | 2.98 (2.97 to 2.99) |
| one patient's withdrawal | 4.94 (4.92 to 4.98) | **6.15** (6.13 to 6.20) |
| 18 lists | 3.28 (3.25 to 3.30) | **7.32** (7.27 to 7.36) |
| a night of updates under lists | 6.34 (6.32 to 6.46) | 6.49 (6.39 to 6.56) |
| the same, until the nodes are quiet | 6.8 (6.6 to 7.0) | **10.0** (9.7 to 10.1) |
| a new unique key | 1.56 (1.56 to 1.58) | **5.99** (5.83 to 6.21) |

| the client's processor time, s | 0.4.0 | the fixes | ratio |
| --- | --- | --- | --- |
| `upload --check` of 3.7 million rows, as Parquet | 4.94 (4.89 to 4.95) | 5.20 (5.10 to 5.57) | 1.05 |
| as CSV | 10.3 (10.3 to 10.6) | 11.1 (10.8 to 11.2) | 1.07 |
| as CSV, with a token key | 11.5 (11.4 to 11.7) | 12.9 (12.8 to 12.9) | 1.12 |
| a chain of 11 saved tables | 0.81 (0.81 to 0.86) | 0.97 (0.94 to 0.98) | 1.20 |
| its refresh | 0.72 (0.68 to 0.76) | 0.84 (0.82 to 0.88) | 1.17 |
| 150 single rows into a list | 4.67 (4.45 to 4.87) | 5.08 (4.88 to 5.12) | 1.09 |

Nothing here ran at full size. `status` was timed only on folders, with a short log, so its growth with history and its requests on S3 are still [on paper](one-inventory.md#cost).

## A withdrawal keeps the orders up

A withdrawal took 418 s at full size, where a night of updates took 288. The merge read no old structure, so that no later object would follow from one that had the patient's ranks.
But [a deletion](../docs/shuffle.md#deleted-rows) takes rows out by the same circuit, and stores just what a full sort would. The tests compare each plane of each structure, and the place of each row in each move, padding included. The seeds and shares are fresh in both ways.
So the full sort erased nothing more, and a list of patients now takes the way of a deletion. The change deletes one condition. By itself it takes a withdrawal from 43 s to 31, and from 521 s of a processor to 290.

**What is given up.** A full sort would also have wiped out a row that some fault of the program had left in a structure alone. Now only `trefoil remerge`, a refresh or a withdrawn batch does that.
A withdrawal also reads the old structures, as a night does, and so needs them whole.

**What a still cheaper way would need.** The rest is the cost of any night, which writes the whole timeline again.

| option, on paper | what stands in the way |
| --- | --- |
| Store a plane that hides the patient's rows, and take them out with the next night | Each structure needs that plane in its own order, and each plan must read it. The derived planes and the timeline of keys would still count the rows. The shares would also outlive the minute in which they are promised to go. |
| Rewrite only the chunks that have the patient | The parties would learn where the patient lies in each order. |
| Let a list wait for the night's merge | Until then the patient is in the answers, so the list cannot be acknowledged. |

## What the guarantees cost

**The erasure of keys** adds 29% to the processor time of a night of updates, if every hospital has a list. No upload of that night waits for it. It is one sort of all those hospitals' keys, and it is now the largest cost that recurs.
The sort only has to find out whether an earlier row of another patient has the key of an entry. We found no cheap exact way:

| option, on paper | why not |
| --- | --- |
| Search the timeline's stored order by that key, for a sixth of the gates | Deleted rows count too, since a deletion can be withdrawn, and the timeline lacks them. |
| Let a week's nights share one sort | Rows that a hospital still sends of a listed patient would stay in the shares for a week, where they now go at once. |
| Sort the earlier keys in pieces, each with all entries | It saves under a third. |
| Keep each hospital's keys sorted, and splice each night in | It needs a new stored dataset, with its own erasure, repair and backup. |

**The count of a list** takes 1.2 s at the small size, and about 4 s for one hospital at 3.75 million rows. Eighteen counts take 4 and 14 s, since four run at once. They keep only eight cores busy, so their wait is mostly flights.
More at once would save seconds on small networks, and hold more sorts in memory on large ones. That was not tried.
A large batch is in order of its patients already, so a search could replace most of the sort, here and in the rewrite. It needs a second way beside the sort, which small batches and other encodings would still take.

**A new unique key** costs half a first load, once. 0.4.0 checked nothing. By the code, it takes three sorts here: one for the lists of patients, one for the updates, and one for the key. Lists that all batches have lost already could be left out.

**The checks of identifiers** are spread over the reader, and a profile showed no one function that explains the rise. They were left as they are.

**A saved table** takes about 15 ms more for each statement, which starts one more process of the planner.

## The load, a night and the hour

605b038d has the fixes, and this round's changes to the scheduler, the links and the plans for [separate machines](separate-machines.md). A few later commits were not timed. Each program ran this three times, in turn:

    TREFOIL=old/trefoil SEED=6142 bench/day files 8000000 60 --queries workload/held-out-9

That is 10 million rows under the guarded policy, on the same kind of machine. The hour's 100 requests arrive within 60 s, which keeps the cores about three quarters busy. All runs had the same rows and arrivals, and all 600 answers were right.

| s: the median, and each run in its order | 0.4.0 | 605b038d | ratio |
| --- | --- | --- | --- |
| the first load | 82 (119, 82, 80) | 76 (77, 75, 76) | 0.93 |
| a night | 43 (54, 43, 43) | 39 (40, 39, 39) | 0.91 |
| their processor time | 2,328 (2,940, 2,328, 2,311) | 2,205 (2,205, 2,151, 2,219) | 0.95 |
| the hour's median wait | 1.26 (1.34, 1.26, 1.20) | 1.16 (1.13, 1.16, 1.20) | 0.92 |
| its mean | 2.93 (3.44, 2.93, 2.74) | 2.51 (2.56, 2.47, 2.51) | 0.86 |
| **its p95** | **10.5** (11.6, 10.5, 9.9) | **9.0** (9.0, 8.4, 9.1) | 0.86 |
| its worst | 24.0 (33.1, 24.0, 22.3) | 20.4 (21.2, 20.4, 20.0) | 0.85 |
| its processor time | 1,472 (1,490, 1,472, 1,444) | 1,359 (1,374, 1,339, 1,359) | 0.92 |

**No figure shows a loss.** The worst new run beats the best old one in each, but for the median wait, where the two are equal.
The first run of 0.4.0 was disturbed: its cores waited 669 s in all for their host, where no other run's waited over 18 s. The comparison holds without it.
The queries send the same bytes and take the same flights, within 0.2% as geometric means. This run does not say which change gains what, and its p95 says nothing about the goal at 75 million rows.

## Wrong guesses

- Saved tables were thought to take 1.8 times the processor time. [That figure](tables-as-versions.md#costs) compared a less optimised build with a release build.
- We expected the count's gates to matter more than its flights. At this size it is the other way round.
