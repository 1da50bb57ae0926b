# A billion rows again, with partitions, the policy and a night

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them.

0. What do the borrowed machines have: disk, programs, and what a byte on their links costs? (Two small machines, a minute.)
1. At 75 million rows, do queries an hour for each worker stay within 25% from 4 to 16 to 64 workers a party?
2. At a billion rows on 100 workers a party, is the p95 under 60 s at 400 queries an hour, and what is the highest rate that holds?
3. What do a paused, a slowed and a killed worker and a cut link add to that p95?
4. Does a night finish at that size, with queries running and a worker killed, and within 20 minutes?

[docs/sizing.md](../docs/sizing.md) has the machines and the results. The answers: 1, to 16 but not to 64; 2, no; 3, not measured; 4, beside cheap queries, but not shown beside sorts. Each figure is one run.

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
