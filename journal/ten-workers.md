# Ten workers a party, on real stores

## The questions

These were written before any machine was borrowed. One machine has no slow store and no uneven links, so it cannot answer them.
Ten workers with 100 million rows have as many rows each as 100 workers with a billion, so this is the smallest cluster whose workers and stores are loaded as they will be.

1. With etcd, S3 and three sites 5 ms apart, do the load, a night and the hour's queries work, and are the answers right? Stored moves and the patients' timeline have never run on S3.
2. Does the store keep up with the checkpoints, and how much disk does it need?
3. Do exchanges fill the links?
4. What breaks when a worker is killed?
5. What will a billion rows cost, in machines, disk and core-hours?

**The answers.** 1: yes. All 210 queries were answered, and equalled DuckDB's. 2: yes, but tasks wait for it. 3: no, about half. 4: nothing, but a long query loses its work. 5: [below](#what-a-billion-rows-will-need).
Every figure is one run of 484e1c4a on uneven machines, unless it says otherwise. The cluster took 215 core-hours.

## How it was run

A party had 10 workers of 4 cores and `--memory-mib 12000`, 8 store machines of 2 cores with SeaweedFS, and 3 machines for etcd, the store's index, the coordinator and its standby.
We took eight small store machines and not three large ones, since each machine has only 24 GB of disk. With all sending at once, `iperf3` gave a worker 1.8 Gbit/s to another party (1.0 to 2.5).
The schema was `workload/schema.sql` with the open policy, so that whole answers could be checked. There were 99 million rows from 20 hospitals.

    scripts/spread write PLAN --party ... --schema workload/schema.sql --hospitals 20 --store-hosts 8 --cores 4 --memory-mib 12000
    bench/regions.py DIR/files REGION --encounters 20000000 --hospitals 5 --nights 2 --seed 43     # regions 0 to 3, 17 s each on 8 cores
    python bench/plaintext.py DIR/files NIGHT workload/held-out-5/*.sql
    scripts/spread run PLAN HOST --data DATA --logs LOGS        # on each host; with --no-workers on the stores'
    bench/machines watch LOGS --device DEVICE                   # on each host
    trefoil upload --profile DIR/profiles/hospital-H.toml --batch night-0 TABLE=FILE...           # all hospitals at once
    bench/hour DIR --queries workload/held-out-5 --rate 1000 --seconds 180 --seed 1 --record FILE
    bench/hour DIR --queries workload/held-out-5 --rate 500 --seconds 360 --seed 2 --night 1 0    # a worker is killed at 200 s
    bench/machines table LOGS/coordinator.log FOLDER...

## Where the time goes

These are party 0's machines. The *limit* is the job's gates at 1.8 Gbit/s a worker.
Every worker has tasks in the last stage, so all ten finish a job in the same second. The column of the tail is therefore by stage: the time from a stage's first task until half, 90% and all have settled, summed over the stages. Some stages overlap.

| | took, s | limit, s | half, 90%, last, s | a worker's cores: all, and the worker's own | its link, Gbit/s: gates, all | link nearly idle | a store: cores, disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the load's uploads and checks | 76 | | | | | | |
| the load's merge, 243 GB in 20 stages | 235 | 108 | 244, 290, 310 | 63%, 28% | 0.82, 1.35 | 10% | 30%, 4% |
| its structures, 233 GB in 241 stages | 523 | 104 | 478, 583, 636 | 43%, 17% | 0.36, 0.93 | 11% | 37%, 7% |
| 50 queries at 1,000 an hour, 79 GB | 181 | 35 | | 38%, 16% | 0.35, 0.47 | 42% | 12%, 1% |
| a night's merge, 44 GB, beside 500 queries an hour | 99 | 20 | 55, 125, 158 | 69%, 30% | 0.68, 1.10 | 5% | 30%, 3% |
| its structures, beside those and with the kill | 690 | 104 | 587, 980, 1,116 | 54%, 22% | 0.48, 1.02 | 10% | 32%, 6% |

The rest of the cores went to the S3 gateway (1 to 7%) and to the machines' tunnels. Workers use no disk. A worker had at most 575 threads and 9.4 GB, and a coordinator a third of a core and 0.4 GB.
The load took 848 s in all, and the night 801 s.

| | p50, s | p95, s | worst, s |
| --- | --- | --- | --- |
| 50 queries at 1,000 an hour, from cold caches | 3.4 | 31 | 66 |
| 50 at 500 an hour, beside the night and the kill | 6.1 | 118 | 348 |
| 30 at 1,000 an hour, straight after the night | 5.3 | 28 | 42 |

- **Machines mostly wait, and half of that is for checkpoints.** In the structures' job, tasks spent 12,245 s on gates and 12,627 s between their last gate and their settling. Readers wait for that, and 241 stages follow each other.
- **The last ones are last by an uneven deal, and by slower links.** 64 tasks on 10 workers are 7 on some and 6 on others, and links differ by a factor of 2.5. We did not tell the two apart. The tail is a tenth of a calm job.
- **The store keeps up.** It took 0.3 Gbit/s for each worker with a third of its cores, and never held over 14 GB on a machine.
- **The kill cost no query its answer.** The night wasted 0.1 GB. One sort of 44 GB had no checkpoints yet, wasted 18 GB, and took 348 s.
- **The coordinator read the new timeline**, 11.5 GB in about 90 s at 1 Gbit/s, which would be 15 minutes at a billion rows. [Workers now do that](many-workers.md#workers-check-the-timeline).
- **Attempts failed with no fault** ([X4600](bugs/X4600-closing-idle-connections-broke-attempts.md)). Workers were also suspected 56 times, and came back within a moment.

## Checkpoints at cuts

The first finding led to `scheduler/src/cuts.rs`: a merge writes only what waits at a few cuts. We put that scheduler on party 0's coordinator alone, in the profile `quick`, and ran two more nights.

| | all written | cuts |
| --- | --- | --- |
| calm, the first 58 stages of the structures' job | 121 s | **72 s** |
| calm, its first 93 stages | 241 s | 221 s |
| a whole night, with the same queries and kill | 801 s | 818 s |
| the p95 of those queries | 118 s | 158 s |

**So the gain is shown for a part of a job, and not for a whole night.** Two things took it away.

- The kill came before the first large cut, and sent the job back by 105 s. That is the price of the design: a fault costs about eight times a cut's bytes.
- The merge went back to writing everything, after the kill and also at stage 66 of the calm night. It did so once any task had had four tries, which was meant for faults that come faster than cuts.
  We believe that tasks which are placed early reached that by one late input. **That is not proved**: we gave the machines back before we saw that the last logs were too large to fetch. The rule now counts how often a task has settled, and has not run on machines.

The answers after the night with cuts and the kill were right. We stopped the calm night half way.

| option | |
| --- | --- |
| let readers begin before the write has ended | not built. It hides the wait, but the writes still share the link |
| no checkpoints where memory allows | one lost worker would cost the whole job |
| a cut every minute | it needs a model of time, and would cut where much waits |
| a cut where the gates since the last have sent eight times its bytes | chosen. It needs only the plan, and prefers narrow places |

## What a billion rows will need

[The run itself](a-billion-rows.md) came later. This is on paper, from the rows above. Each worker has as many rows as here.

| | for each party | in all |
| --- | --- | --- |
| workers of 4 cores and `--memory-mib 12000` | 100 | 1,200 cores |
| the store | on the workers' machines (`--store-hosts 100`): 2.4 TB of disk, of which 1.1 TB is used at the peak | about 0.5 core on each |
| etcd, the index, the coordinator and its standby | 3 machines of 8 cores, since the index and the coordinator took 0.3 core each here | 72 cores |
| hospitals and researchers | 2 machines of 8 cores | 16 cores |

That is 1,290 cores, so **1,000 core-hours are 46 minutes**. Separate store machines would make it 34, which is too short.

| | minutes |
| --- | --- |
| adding the machines, and starting the programs | 5 |
| the load: 13 for the jobs here, and about 4 more for a hundred batches and for uploads through one coordinator's link | 17 |
| the calm hour | 4 |
| a night beside queries, with the faults | 14, or less if it is spliced |
| queries after it, and fetching the logs | 4 |

- That is 44 minutes, with no second try. Make the files and DuckDB's answers first, on the two small machines alone, which takes about half an hour.
- Run these same commands on ten workers first, for 10 minutes, with the very build. Nothing but the scheduler has run on machines since 484e1c4a.
- With the night of 484e1c4a, 1,000 queries an hour and a night do not fit these links together. Expect the calm goal of 60 s to be met, and the one under faults to be missed.
- A task fetches each cached checkpoint by a call of its own, so an exchange at a cut has a million calls. Ten workers cannot show what that costs.
- Fetch one party's logs at a time, and see that they have come.
