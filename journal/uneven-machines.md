# Uneven machines: deal each stage by speed, and near its inputs

**Problem.** On [separate machines](separate-machines.md) the workers waited three fifths of the time. Each got the same work, though their links carried from 0.7 to 3.2 Gbit/s, and a merge's task went to the least busy worker wherever its inputs were.
A trace showed why links differ there. A link is processor time, and a slow machine is one whose host steals it. In a sort's main stage, three calm machines ended after 28 s, and three with one starved member after 60.

## The model

`scheduler/src/simulation/fluid.rs` runs the real scheduler on the real plans. It follows all three parties. A machine's processors and each direction of its link are shared among gates, fetches and the store's traffic, and a task goes at the pace of its scarcest one.
It has two kinds of machine. On *uneven links* the rates are drawn from 0.6 to 3.2 Gbit/s and last five minutes, and no worker knows its own. Where *hosts steal*, they take up to three quarters of a machine, in a part that lasts minutes and a part that lasts seconds.
That was fitted to eight real machines, on which the stolen share correlated with its own value 5, 30 and 60 s earlier by 0.77, 0.59 and 0.49.

| the old scheduler, 75 million rows, 8 workers; s | the load | a night | the hour's median, p95 and worst, on `held-out-9` |
| --- | --- | --- | --- |
| measured, where hosts took 7% | 502 | 300 | 4.3, 36, 72 |
| the model, uneven links | 648 | 356 | 3.9, 35, 55 |
| measured, where hosts took 12 to 16% | 821 for its two jobs | 395 | 6.2, 61, 120 |
| the model, hosts steal | 876 | 464 | 7.6, 85, 138 |

Each is one run or one seed, with passes 30 ms apart. The first form of the model, with passes 10 ms apart and two seeds, gave 588, 287 and a p95 of 32. So the model is within a quarter for the nights, the medians and the first p95, and up to 55% too slow elsewhere.
**Some of that agreement is luck.** The real runs also read every job's salts in each task of a shuffle ([B6160](bugs/B6160-each-task-read-all-salts.md)), which the model lacks. It also has no retransmissions, and reads stored planes only once a task's other inputs exist.

## What each change gains

These are the model's seconds, for one seed, and the hour is the p95 on `held-out-8`. Each row adds to the one before. From the second row on, the scheduler also has [the new cuts](cuts.md). Differences under a tenth are noise.

| | a night: uneven links | hosts steal | the hour: uneven links | hosts steal |
| --- | --- | --- | --- | --- |
| the old scheduler | 356 | 464 | 38 | 121 |
| tasks go near their inputs, and no speed is known at all | 313 | 404 | 80 | 184 |
| workers report what their hosts steal | 313 | 325 | 80 | 52 |
| other slowness is learnt from all jobs | 219 | 325 | 28 | 51 |
| idle workers repeat late tasks | 218 | 327 | 29 | 46 |
| a long job is placed one stage early, and not four | **212** | **290** | **29** | **49** |

The load fell from 648 to 391 s, and from 876 to 561. Its fetches fell from 139 to 73 GB, beside 253 of gates. The hour's hardly fell, from 41 to 36 GB beside 224: they are exchanges, which no placement avoids.
On the model of one machine the hour is unchanged, and a night takes 144 s for 155.

- **Steal is reported, and not learnt,** since a task's time cannot say which of its three workers was slow. A worker reads it from `/proc/stat`, at any load.
- **Learning** compares a worker's quicker tasks with the stage's, and all that it did meanwhile with what its supposed speed allows. Both must agree. Once a worker lags, each party moves other tasks off it, so that its partners meet other workers and can clear their names.
- **Repeating late tasks gains nothing measurable once speeds are known.** A copy starts from nothing. It stays for the worker that has just become slow, whose stage it brings from three times its time to under twice.
- With a twentieth of 20 workers at a third of the speed, a night's first job takes under 1.3 times as long, which a test asserts. With the old rules the night took over twice as long.
  **A short merge does worse.** A made-up one of 44 s, with 100 chunks, took 1.7 times as long, because its first two long stages ran before the slowness was known.

## On real processes

An early form ran 40 queries on the separate machines, while the reads of salts still bounded those that shuffle. The median was 7.1 s for 8.7, and the sum 758 s for 822. That is one run each.
A task on a machine with 60 to 80% stolen had taken 1.4 to 1.8 times its stage's median, and now took 1.0 to 1.2.

**On capped links no gain is shown.** These are 24 queries of `held-out-8` in 120 s, on 7.5 million rows and four workers a party with links of 140 to 560 Mbit/s (`bench/narrow`). Each is one run on a machine that other work overloaded, and no query failed.

| | median, s | p95, s | worst, s | the narrowest links' share of the bytes; their due is 10% |
| --- | --- | --- | --- | --- |
| the old scheduler | 6.7 | 30 | 49 | 14 to 18% |
| the early form | 8.8 | 42 | 56 | 17 to 21% |
| with the learning of today, but four stages placed early, and other data of the same size | 7.4 | 25 | 61 | 15 to 16% |

The model of those links, at 100 queries in 360 s, had expected a p95 of 74 s for 163. So a slowness that no worker reports is learnt less well than the model says, or needs more than two minutes.

## What failed

| tried | what happened |
| --- | --- |
| all three parties move the same tasks off a slow worker | The same three workers stay together, and all are blamed. On capped links it was slower than the old scheduler, with a p95 of 42 s for 30. |
| each party always moves other tasks | After a few stalls, 16 workers had 182 pairs of partners, where a test allows 64. |
| learn from every stage alike | Workers that were busy with more urgent queries were called slow, and 64 equal workers were 48 to 68% busy for over 85. |
| learn only from jobs that lead | Under load few do. The p95 on the model of capped links was 97 s, against 74. |
| count other jobs' tasks in a deal | Tasks left their inputs for passing loads. Fetches rose from 38 to 49 GB, and the p95 from 57 to 66 s. |
| add a task's time alone to every worker's load | All jobs crowded onto the fastest workers. The p95 rose from 56 to 73 s. |
| place short jobs only one stage early, too | It gained a tenth in the model, which lacks the early reads of the store that it would lose. Not taken. |
| judge a link by its peak rate | Not built. On the real machines, peaks at one level of steal varied by a factor of three. |
| pair fast workers with fast ones | Not built or measured. Once each party is dealt by speed, a link gives each of its tasks about the same rate, and pairs that stay together hide who is slow. |

## What stands in the way

- On equal links of 1.9 Gbit/s, the model's p95 on `held-out-8` is still 17 s, or 15 if links go to the jobs by rank. So no placement reaches the goal of 10 s on these machines. The slowest queries must send less.
- An exchange waits for every holder, and a host's steal changes within the seconds that a stage takes.
- A task that only gathers much from many others counts as light, and can land on a narrow link.
- A store that lies on the workers' machines is as slow as the slowest of them, and no deal changes that.
