# A billion rows again, with partitions, the policy and a night

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them.

0. What do the borrowed machines have: disk, programs, and what a byte on their links costs? (Two small machines, a minute.)
1. At 75 million rows, do queries an hour for each worker stay within 25% from 4 to 16 to 64 workers a party?
2. At a billion rows on 100 workers a party, is the p95 under 60 s at 400 queries an hour, and what is the highest rate that holds?
3. What do a paused, a slowed and a killed worker and a cut link add to that p95?
4. Does a night finish at that size, with queries running and a worker killed, and within 20 minutes?

[docs/performance.md](../docs/performance.md) has the machines and the results. The answers: 1, to 16 but not to 64; 2, no; 3, not measured; 4, beside cheap queries, but not shown beside sorts. Each figure is one run.

## How it was run

    scripts/spread write PLAN --party ... --schema workload/partitioned.sql --policy guarded --hospitals 100 --store-hosts 50 --workers 2 --memory-mib 5500
    bench/regions.py FILES REGION --encounters 40000000 --hospitals 5 --seed 43      # regions 0 to 19
    python bench/plaintext.py FILES NIGHT workload/held-out-3/*.sql
    bench/hour DIR --queries workload/held-out-3 --rate 400 --seconds 270 --seed 1 --record FILE --ask-only

The schema had no stored orders then. DuckDB took 1 to 16 s for a query on eight cores, so the answers were worked out beforehand.
The 75 million rows were asked a sample of 50: every eighth of the weighted deck, in the order of cost. One of them, `transfer_routes`, passes its `join_rows` and ends with exit 2, after all its work.
There were 6, 12 and 48 clients, and 50, 100 and 200 queries. The runs on 4 and 64 workers began with partly cold caches.

| run | build |
| --- | --- |
| 75 million rows | f158976d with K1520, the first part of K1521, and the weight of rounds |
| the billion's load | 42adffb2 |
| the first try at a night, and the calm hour | 39cc1bc1 |
| the second try | b7eece3e, with the crate `trefoil` at optimisation level 1 |

## What counting found

| at a billion rows | GB sent | tasks | largest task, MB | checkpoints: all, and at once, GB | plan, MB packed | planning, s |
| --- | --- | --- | --- | --- | --- | --- |
| a night, at first | 1,622 | 17,788 | **4,349** | 482, 230 | 8 | 2 |
| with [K1520](bugs/K1520-a-night-read-fifty-chunks-in-each-task.md) | 1,622 | 19,561 | 909 | 545, 230 | 8 | 2 |
| as two jobs | 1,274 | 42,588 | 909 | 1,141, 153 | 7 | 2 |
| the median query | 4.5 | | | | | |
| the dearest | 1,566 | 58,196 | 1,646 | 1,382, 273 | 5 | 7, in 1.6 GB |

**Rounds weighed too little.** The cost model took a party to be as fast at a billion rows as at 75 million, so it spent any number of rounds to save gates. It now takes the party to grow with its rows.
For `i2b2_same_encounter`, by count:

| a round weighs | 1 | 4 | 14 (12 is what a billion gets) | 40 |
| --- | --- | --- | --- | --- |
| rounds | 11,171 | 8,600 | 4,371 | 2,780 |
| GB | 405 | 409 | 420 | 450 |

Some small queries pay more: `seniors_on_many_drugs` goes from 12 GB and 1,022 rounds to 19 and 421. Nothing changes below 150 million rows.

## What only machines found

- [K1521](bugs/K1521-full-links-were-called-slow.md): full links were taken for faulty, in three places. [K1522](bugs/K1522-a-job-s-deletion-overlapped-its-next-try.md) followed from it.
- The two takeovers in the load cost more than their seconds. The new proposer merged the three batches that it had, before the others had announced themselves again. One upload ended with exit 3 and missed the load, so its 8 million rows went with the night. Neither is mended.
- The first try at a night collapsed, by [K1523](bugs/K1523-reads-of-checkpoints-had-no-bound.md). We had restarted all nodes on a new build in mid-merge. We then took the waiting batches out of the catalogs by hand.
- [K1524](bugs/K1524-a-sort-of-a-billion-rows-crawls.md): sorts crawl. It is open, and is why the hour missed. With no p95 to compare with, we spent the remaining time on the night and not on faults.
- Links are the limit, and not processors: a busy machine sent 1.2 to 1.6 Gbit/s while a third idle. About half of that is gates.

## The night

The second try had the first's arrivals (200 an hour, seeds 11 on) and its kill at 170 s, but no restart of all nodes. Those seeds deal 3.2 TB of sorts in 15 minutes, over twice the mean.
After 336 s the merge had nearly done the first of its two jobs, two sorts were running, and the disks were filling, partly with the first try's checkpoints. We judged that it could not end while we had the machines.
So **we gave that test up**: we ended the two sorts, deleted the old checkpoints by hand, and went on with 150 queries an hour of under 40 GB each.

All 101 uploads were then acknowledged, 833 to 870 s after they began, in one snapshot. The merge sent 1,462 GB and wasted 1.4. The 20 cheap queries took 5 to 21 s.
No answer on the new snapshot was recorded. The deletion of one folder failed with an error from S3 just afterwards; we did not look into it.

## Three changes to the scheduler, made on paper

They ran from 39cc1bc1 on. None was measured by itself, so their gains are not known.

| change | why |
| --- | --- |
| a task's best attempt is in an array, and a stage of over 2^15 reads is not placed early | a pass looked millions of attempts up in a tree, and each early read is an open call |
| outputs that are read in over 200,000 pieces get the memory first (`caching.rs`) | an exchange from S3 would be three million requests. It can leave long jobs less room to work in |
| the last twenty-fifth of a stage is late by the real clock | a query that yields waited eight times as long for a slow worker ([scale](scale.md)) |

## Wrong guesses

That the earlier night had failed for a wrong charge on one stage: the stage after it was the larger cause. That planning would be the limit: the slowest took 7 s.
That a first load is one job and its finishing: with a hundred batches it made a part first.

## The rules of sizing, and where each is from

With *R* rows, *H* queries in the busiest hour and *D* queries a day:

| | rule | from |
| --- | --- | --- |
| sent for a query | 29 bytes × *R* on average. The median is 4.5, and a sort 100 to 1,600 | counted at a billion rows; 24 at 75 million, where a sample of 49 with fewer sorts measured 18 |
| sent for a night | 1,300 bytes × *R*, however few rows are new | counted at a billion; 1,470 measured with 8 million new rows. The orders add about 900 by count, and have not been run there |
| sent for the first load | 5,000 bytes × *R*, and less at fewer rows | measured at a billion |
| busiest hour's traffic | 232 bits × *R* × *H* / 3,600 s, out and as much in | |
| workers of 2 cores and 600 Mbit/s | one for each 125 Mbit/s of that traffic, and at least 4 | a full one carried 250. Checkpoints and fetches share its link |
| most workers that help | *R* / 4 million, so that each has four chunks. The store must grow with them | 16 did well at 75 million rows, and 64 did not |
| a worker's memory | `--memory-mib 5500` for each 10 million rows, on a machine with 2.5 GB more | enough for merges and scans, [and not for sorts](bugs/K1524-a-sort-of-a-billion-rows-crawls.md) |
| a merge's time | its bits / (150 Mbit/s × workers) for a night, and 240 for a load | on 100 workers |
| stored | 110 bytes × *R*: 88 of timelines and 22 of raw batches. Each retained snapshot adds 88 | counted |
| free in the store | 250 bytes × *R* for a merge, and up to 270 for each sort; twice that if the store is slow to reclaim space | counted |
| monthly traffic | 30 × (29 × *D* + 1,300) bytes × *R* | |

Workers should be alike, since a stage ends when its slowest chunk does. A large party's coordinator wants 4 cores and 8 GB, and all uploads pass through its link.

| | today | growth target | on paper |
| --- | --- | --- | --- |
| rows | 75 million | 1 billion | 20 billion |
| queries: a day, and in the busiest hour | 400, 100 | 4,000, 1,000 | 4,000, 1,000 |
| busiest hour's traffic | 0.5 Gbit/s | 64 Gbit/s | 1,300 Gbit/s |
| workers | 4 | 520 | 10,000 |
| stored, and free for a merge | 8 GB, 19 GB | 110 GB, 250 GB | 2.2 TB, 5 TB |
| sent for a night | 0.1 TB | 1.3 TB | 26 TB |
| **monthly traffic** | 29 TB | 3,500 TB | 70,000 TB |

Traffic is the cost that matters: at the growth target the parties need private links, or one building.

## What was measured

Each party had its own site, with a three-member etcd, a coordinator, a standby, and SeaweedFS on its workers' machines (`scripts/spread`). Sites were 5 ms apart each way.
A virtual machine of 4 cores and 16 GB ran two workers, and a tunnel took half a core of it. `bench/regions.py` made the rows, and `bench/hour` asked the queries.
**All 470 recorded answers equalled DuckDB's.** None is from after the night, so that merge's result is unchecked. Each figure is one run, on uneven machines; [the journal](billion-rows.md) has the commits and commands.

**75 million rows**, from clients that never pause. With all sending at once, a machine could send 1.7 Gbit/s to another party (0.6 to 2.9).

| workers a party | queries an hour | for each worker |
| --- | --- | --- |
| 4 | 338 | 85 |
| 16 | 1,352 | 85 |
| 64 | 2,855 | 45 |

The goal is to stay within 25%. **That holds for 16 workers, and not for 64.** They had 72 chunks to share, and the same eight machines for a store as the 16.

**A billion rows, 100 workers a party**: about 984 million from 99 hospitals, and 993 million from 100 after the night. A machine could send 1.3 Gbit/s (0.4 to 2.9; 45 of 150 were under 1), so a party 63.

| | goal | measured |
| --- | --- | --- |
| first load of 99 hospitals | | 31 minutes to its snapshot, of which 27 were the last merge |
| 400 queries an hour, for 270 s: p95 | 60 s | **missed: over 200 s.** Of 30, 26 took 3 to 25 s and one 112 s. A sort and two long queries behind it had not ended when we stopped them |
| the highest rate that holds | 1,000 | not found. By the rule, these workers are full at 390 |
| the same with three faulty workers and a cut link | 1.5 times that p95 | not measured |
| a night, with 200 queries an hour and a worker killed | 20 minutes | **not shown.** A first try collapsed. The second was acknowledged in 14.5 minutes, but after 5.6 we had ended its two sorts, and asked only cheap queries from then on |

## Twenty billion rows of 1,000 a patient, on paper

A scan's cost follows the rows, and not how many a patient has, so the rules above stand. Wider rows cost more: [OMOP's figures](../docs/performance.md#cohort-queries) have both lengths of history.
Today's code cannot run this size. In the order in which we expect things to break:

1. **The links**, and their bill. Only fewer bytes a row would help.
2. **Sorts.** Each exchange would have some 400 million pieces, and a plan may have 2^26.
3. **Merges.** A night's 800,000 tasks are more than the 2^18 attempts that a job's proofs allow.
4. **The scheduler.** It is one thread, which a billion rows keep busy, and it takes 4,096 workers a party at most.
5. **The coordinator's link.** It would carry 440 GB of first uploads, and read each new timeline's 1.8 TB once.

Chunks sixteen times as long, on workers as much larger, would answer the second to the fourth.
