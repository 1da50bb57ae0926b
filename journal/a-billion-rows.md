# A billion rows on 300 workers

**The billion rows were uploaded and checked twice, and never merged.** The budget for machines could not carry either load to its end, so no query ran at that size, and every goal there is still unmet or not measured.
The goals were then measured on 24 workers a party with 238 million rows, which is as many for each worker. That is not the target, and the two tries show that a hundred workers do worse than 24.

Every figure is one run of 93b05b7f on shared virtual machines, unless it says otherwise. All three clusters together took 682 core-hours.

## The questions

These were written before any machine was borrowed. One machine cannot hold a billion rows, and ten workers cannot show what a million pieces in an exchange, or 250,000 tasks in a job, cost.

1. With 100 hospitals, 100 workers a party, etcd, S3 and three sites 5 ms apart, does the first load end, and where does its time go?
2. What is the p95 of unseen queries at 1,000 an hour? If the machines cannot carry that rate, which can they carry?
3. What share of the measured links carries gates at that rate?
4. Does a spliced night of updates end in time, beside that load and with a worker killed? Are the answers right afterwards?
5. What do a paused, a slowed and a killed worker and a cut link add to the p95?
6. How long does a follow-up on an extract of 10 million rows take?

A rehearsal with four workers a party asked whether the scripts work, how small a worker can be, and whether the splice and the last rule for checkpoints work on separate machines at all.

## The answers

| | goal, at a billion rows | a billion rows | 238 million rows on 24 workers |
| --- | --- | --- | --- |
| the first load | | **did not end** | 818 s |
| the p95 at 1,000 an hour | 60 s | not measured | **101 s**, median 11 s |
| the links' share that carries gates | 60% | not measured; 16% in the load | **37%** |
| a night of updates beside that load, with a worker killed | 20 minutes | not measured | **16 minutes**, in one merge |
| the p95 with three faulty workers and a cut link | 1.5 times the calm one | not measured | **2.0 times**, or 201 s |
| a follow-up on an extract of 10 million rows | 5 s | not measured | **median 2 s**; 4 of 10 took 10 to 22 s |

No query was refused. Of the 368 answers that came, 366 equalled DuckDB's, and 60 of those are from after the night.
The other two are one query's, which has no single right answer: its `DISTINCT ON` meets ties, since `bench/regions.py` folds 18 hospitals into two. Its counts of patients and of events add up to DuckDB's.
The p95 of 50 queries is the third slowest, so it is a rough figure.

## How it was run

The queries were `workload/held-out-9`, which nothing had been tuned on, under the open policy, so that whole answers could be checked. The schema was `workload/schema.sql`.
A party had three machines for etcd, the store's index, the coordinator and its standby. SeaweedFS kept its volumes on most of the workers' machines.

| | rows; hospitals | workers a party | each has | a link, Gbit/s: mean, least, most | core-hours |
| --- | --- | --- | --- | --- | --- |
| the rehearsal | 40 million; 4 | 4 | 3 cores and 8,000 MiB, then 2 and 5,500 | 1.9, 1.0, 3.3 | 42, with DuckDB's |
| the two tries | 992 million; 100 | 100 | 2 cores and 5,000 MiB | 1.2, 0.15, 2.3 | 400 |
| the smaller run | 238 million; 24 | 24 | 4 cores and 11,000 MiB | 1.9, 1.1, 3.1 | 240 |

A link is what a worker's machine sent to another party's over six TCP connections, while all did so at once. We started a sixth more machines than we needed, timed each for 8 s, and gave the slowest back.

    scripts/spread write PLAN --party ... --schema workload/schema.sql --hospitals 24 --store-hosts 21 --cores 4 --memory-mib 11000 --upload-window 00:00-23:59
    scripts/spread run PLAN HOST --data DATA --logs LOGS        # on each host
    bench/machines watch LOGS --device DEVICE                   # on each host
    bench/regions.py FILES REGION --encounters 16000000 --hospitals 2 --updates --seed 97     # regions 0 to 11, or to 49; 27 s each on 2 cores
    trefoil upload --profile PLAN/profiles/hospital-H.toml --batch night-0 TABLE=FILE...      # from the machine that made the region
    bench/hour DIR --queries workload/held-out-9 --rate 1000 --seconds 180 --seed 1           # calm, and again with the faults
    bench/hour DIR --queries workload/held-out-9 --rate 1000 --seconds 1500 --seed 2 --night 1 0

A small wrapper of `bench/hour` did the asking, and was not kept. It took the same arrivals and the same check, but stopped asking when the night ended, and gave up the queries that were open a set time after the last arrival.
The night appended patients and medications, and sent its encounters by `--update`: the new ones, and a new date and diagnosis for one in 8,000 of the old.

## The billion rows

### The first try

The 100 uploads and their checks took three minutes, at 1.5 Gbit/s through each coordinator's link. A coordinator had up to 5.2 GB then, and under 0.5 GB afterwards.
The merge began with a job that no count of a load had: [X4820](bugs/X4820-a-first-load-merged-what-it-then-sorted.md). After 444 s it had sent 1.0 TB from each party, and done under a third of its tasks.
With the 4.3 TB of the counted load behind it, that was at least 45 more minutes, and we had 49. So we stopped it.

### The second try

We went round that bug with the same rows in other hands: 23 hospitals had 98% of them, and 77 the rest. We also left out the three dearest stored orders, and stopped the 21 workers whose hosts took most from them.

- **The uploads took eight minutes.** An uploader sorts and shares on one core. Two with 60 million rows were on starved machines, and took over six minutes. We sent their batches again from better machines, which gained nothing, and cost two more checks.
- The part of the 77 small batches took 160 s, for 73 GB and 2,190 rounds.
- **The main job sent 0.07 Gbit/s a worker in its first 250 s**, and did 14 of its stages. By the rehearsal's share of those stages, that left about 45 minutes, and we had 32. So we gave the machines back.

| the same stages: s until the last task had settled | 24 workers of 4 cores | about 93 of 2 cores |
| --- | --- | --- |
| tasks in a stage | 128 | 512 |
| the four stages that shuffle before the sort | 4, 5, 3, 3 | 17, 19, **40**, 16 |
| the first stage of comparisons; half and 90% of its tasks | 15; 9 and 11 | **117**; 25 and 43 |

Each worker has as many tasks and bytes in both columns. Three things differ, and the run does not tell them apart.

- **Starved machines.** Hosts took 11 to 13% of the workers' processors on average, and 50 to 60% of the worst one's. Which machines those were changed within minutes, so timing them beforehand did little.
  Every exchange waits for the slowest of 300, and a late task is started again only after four times the usual time ([X4821](bugs/X4821-a-merge-waits-for-a-few-starved-workers.md)).
- **Small pieces.** A task of an exchange fetches from 512 others, and not from 128. In the stage of 40 s even the first half took 27, so that was no tail.
- **The borrowed network.** It has half the cores for its tunnels, and with over 256 machines it delays a packet to a peer that has been silent. In the first try, workers were suspected 1,014 times, and 55 were given up.

The control plane had room on average: party 0's coordinator used 0.8 to 0.9 cores, and the store's index under 0.5. A worker had at most 62 threads and 4.5 GB.

## Where the time goes

The *limit* is a job's bytes at the links' mean rate, on all of a party's workers. Every worker has tasks in a job's last stage, so they finish within seconds of each other.
The tail is therefore by stage: the time from a stage's first task until half, 90% and all have settled, summed over the stages, some of which overlap. *Busy* includes what the host took.

| | took, s | limit, s | half, 90%, last, s | a worker's machine: busy; taken by its host; the worker's own | its link, Gbit/s: gates, all | link under 0.1 Gbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| **a billion rows**: the first try's part, 1.0 TB | stopped at 444 | 69 | | 60%; 13%; 15% | 0.18, 0.34 | 20% |
| the second try's part, 73 GB in 27 stages | 160 | 5 | 139, 353, 475 | 26%; 9%; 4% | 0.04, 0.06 | 79% |
| its merge, 0.2 TB in 14 stages | stopped at 250 | 15 | 82, 118, 229 | 38%; 11%; 8% | 0.07, 0.17 | 63% |
| **238 million rows**: uploads and checks | 61 | | | | | |
| the load's merge, 262 GB in 100 stages | 226 | 46 | 182, 307, 429 | 35%; 7%; 11% | 0.39, 0.66 | 22% |
| its structures, 611 GB in 277 stages | 507 | 107 | 460, 660, 851 | 36%; 5%; 12% | 0.40, 0.71 | 12% |
| 50 calm queries, 417 GB | 200 | 73 | | 56%; 6%; 19% | 0.71, 1.30 | 5% |
| the night's splice, 387 GB in 381 stages, beside the queries and the kill | 790 | 68 | 724, 1,120, 1,629 | 65%; 8%; 22% | 0.77, 1.42 | 1% |
| its other structures, 101 GB in 32 stages, beside the queries | 145 | 18 | 87, 144, 198 | 62%; 7%; 22% | 0.79, 1.24 | 0% |

The S3 gateway and the volumes took 1 to 3% of the cores each, and the disks were at most 1% busy. Most of the rest went to the kernel and the tunnels.

| | queries | p50, s | p90, s | p95, s | worst, s |
| --- | --- | --- | --- | --- | --- |
| calm, straight after the load | 50 | 11 | 73 | 101 | 127 |
| beside the night; 4 were given up 5 s after it, and count as the slowest | 262 | 9 | 97 | 129 | over 186 |
| the calm arrivals with the faults, straight after the night | 50 | 10 | 110 | 201 | 237 |

- **A merge mostly waits.** It takes five times its limit, with two thirds of the cores idle. Each of its 377 stages ends before its readers begin, and the last tenth of the tasks adds three tenths to a stage.
  Checkpoints are no longer the cause: tasks spent 9,600 s between their last gate and their settling, and 49,300 before it. [With ten workers](ten-workers.md#where-the-time-goes) those were equal.
  Yet the structures' rate is hardly better than it was then, and in the rehearsal it differed little between 2 cores and 3.
- **The calm hour is at the edge of these workers.** The 50 queries sent 35 bytes a row each, and fetches between workers nearly doubled the traffic, to 68% of the links. The whole set counts 218 gates a row at a billion rows.
  The slowest were last because they had more work, and waited for each other: the six that took over a minute sent 18 to 113 GB, where the median sent 1.7.
- **The night fits beside the queries.** They sent 1,660 GB and it 488, and together they kept the links fuller than either did alone. The queue did not grow in 16 minutes, so 1,000 an hour holds, at that p95. We did not look for a higher rate.
  The kill came 150 s into the night, which wasted 0.6 GB in all. The links were 72% full, and 40% with gates. So 60% for gates needs fewer fetches between workers, and not only less waiting.
- **The faults cost the expensive queries, and not the others.** One worker's link was capped at 100 Mbit/s from the start. A second was paused from 10 to 210 s, a link between two parties was cut at 20 s, and a third worker was killed at 90 s.
  The median did not move. We did not trace the slow ones. None of those machines had a part of the store.
- **The extract** took 87 s to make. It had room for 10 million rows, which is what a query pays for, and held one million. The ten follow-ups were the first of a shuffled deck, one or two at a time.
  The six that sent under 1 GB took 1.1 to 3.6 s. The other four sent 1.8 to 5.7 GB, and an extract of ten chunks keeps only ten workers busy.

## The rehearsal

The load took 852 s, though we killed all twelve workers in the middle of it to give them fewer cores. A spliced night of updates took 660 s, beside 400 queries an hour for its first six minutes, and with a worker killed.
Of the 99 answers that came, 98 equalled DuckDB's. The other was the query with ties.

## Wrong guesses

- **That two cores would do**, since a worker used one. We chose them to buy 63 minutes in place of 45. The rehearsal agreed, but it had one starved machine to wait for, and not twenty.
- **That a rehearsal of the same rows for each worker has the same jobs.** It had four hospitals, so it never met the part. Count the very jobs that the coordinator will make, with the real number of batches.
- That the second try would begin within five minutes. It took eleven.
- That a machine with more cores has a faster link. Those of 8 cores sent 1.2 to 3.2 Gbit/s, as those of 3 did.

## What a billion rows now need

On paper, and only if a hundred workers keep the pace of 24, a load takes 15 minutes, and the whole table about 45. With workers of 4 cores that is 1,000 core-hours, on machines that are not shared.
Before that, fix X4821, and time one exchange of 965 chunks on 100 workers by itself, which needs no large load. It is the one cost here that grows with the square of the rows.
