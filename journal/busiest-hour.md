# Who gets the processors when queries overlap

**Problem.** At full size on one 32-core machine a cohort query keeps the cores over 90% busy for 1 to 5.5 s. The
busiest hour, ten times as fast, then uses most of the machine, and the p95 is set by how overlapping queries share
it. At first they shared about equally, with dear queries two steps lower in priority than cheap ones.

**On paper.** A queueing model with the nine measured times, scaled to three loads, and the workload's weights (200
random hours each) gave this p95, in seconds:

| load | equal shares | first come, first served | least work left first | by arrival plus own time |
| --- | --- | --- | --- | --- |
| 73% | 23.1 | 14.4 | 16.0 | 14.3 |
| 49% | 8.6 | 6.0 | 6.0 | 6.0 |
| 32% | 4.0 | 3.1 | 3.0 | 3.1 |

Any order beats sharing. And the p95 is made of the dear queries, so lowering their priority was the wrong way round.

**Tried first, and dropped: let a query begin only when those that run are nearly done.** It is a few lines in the
scheduler, and the simulation showed no gain: a query that waits for its rounds leaves processors idle, which nobody
may then use. The p95 in simulated seconds:

| load | no such rule | begin at 1 s of work left | at 0.3 s |
| --- | --- | --- | --- |
| 70% | 18.4 | 17.4 | 19.5 |
| 29% | 4.1 | 4.0 | 4.6 |
| 16% | 2.1 | 2.1 | 2.6 |

**Kept for a time: all begin, and one is favoured.** The scheduler names one query, the earliest due, until it ends. Its attempts
run at niceness 1 and the others' at 13, so they get what it leaves. Very cheap queries and tasks need not wait. A
thread cannot raise its priority again without privileges, so a query that becomes the favourite feels it from its
next stage on. Threads of unlike priority no longer share connections: one that is taken off its processor in the
middle of a write would hold up the favourite.

Measured with 4 million encounters, the whole network held to three cores so that they are the limit as at full size,
2 ms each way, and the same 40 queries at the same times within 75 s. That is close to saturation, and the rest of the
machine was at load 300, so read the ratio and not the seconds. Run alternately:

| | one query alone, before the run | mean | p50 | p95 |
| --- | --- | --- | --- | --- |
| shared | 2.9 s | 18.6 | 17.0 | 32.0 |
| one favoured | 1.9 s | 6.1 | 3.2 | 17.0 |
| shared | 1.8 s | 18.2 | 17.1 | 35.9 |
| one favoured | 1.5 s | 7.2 | 3.9 | 20.0 |

The times alone show how noisy the machine was, and some of the gain may be that. This comparison has not been
repeated at full size.

That ordered processors, and not links or memory. The last section has what replaced it.

## A large sort held everything up

At full size, with the four general queries in the hour, the cohort queries' p95 was 86 s. Without them it had been 4.2 s. The
coordinator's log shows how. `prescribing_by_visit` was opened at 14:50:06, and for 45 s cohort queries passed it, in 1 to 4 s each.
Those opened from 14:50:55 on then waited until about 14:52:20, shortly before it ended, and the queue took another minute to clear.

Our reading of the code, not yet tested: a sort's tasks for its buckets are large and take thousands of rounds. Only merges are held to a share
of a worker's memory (`BACKGROUND_SHARE`), so those tasks take all of it, and nothing takes a running task's memory away. Priority orders
the processors, and does not help a query that is never placed. With two sorts at once the nodes also held 64,986 MiB, so the claims are too low.

We had not seen the fault before because this was the first run at full size with general queries in the mix.

## Ranks that rise and fall, for every resource

**The order.** The analysts' queries cost from 2 to 1,400 core-seconds, so the first model did not apply. This one has one preemptive
server, the planned costs, and 40 random hours at ten times the rate. It gives the p95 in seconds. "Tamed" stands for a better
planner: each cost over 23 core-seconds is cut to 20 and an eighth of itself.

| order | the nine | with the four general | the analysts' | the analysts', tamed |
| --- | --- | --- | --- | --- |
| first come, first served | 2.8 | 49.7 | 455 | 27.4 |
| by arrival plus own time, as before | 2.9 | 18.3 | 340 | 20.4 |
| smallest first | 3.4 | 3.4 | 225 | 18.3 |
| least work left | 2.9 | 2.9 | 191 | 15.7 |
| **least work left, and waiting counts up to four times** | 2.8 | 2.9 | 147 | 15.9 |

Any order in which waiting wins in the end lets an old sort stop all cohort queries for its whole length. So ageing is bounded, and
starvation is prevented by a small share for the oldest job. The analysts' hour is over twice the machine's capacity as planned then:
no order gives it a good p95, and the model's median of 1.9 s is what an order can do.

**Processors.** Niceness cannot rise again without privileges, and moving a computation to a fresh thread needs coroutines. So threads
take turns in the worker, at each message. Pausing long jobs wholly while a short one runs would be simpler, but a cohort query leaves
the cores idle for its rounds, and the analysts' p95 is itself a long query. Jobs share only atomic counters, since a thread of low
priority that is preempted with a lock would stop the leader.

We had meant to leave the leader unlimited. Limiting it saves processor time, presumably in caches and context switches. These are
the nine queries in turn at full size, warm, on 32 cores of EPYC, one run each, with five cores a worker:

| the leader's computing threads in a worker | seconds | core-seconds | of them in the kernel |
| --- | --- | --- | --- |
| no limit | 15.9 | 411 | 105 |
| 16 | 15.7 | 380 | 94 |
| 11 | 15.3 | 354 | 87 |
| 6 | 15.5 | 323 | 83 |

With 6, the expensive queries gained (3.7 to 3.1 s) and the cheap ones lost up to 0.2 s. We took 8, which was not measured.

**Links.** A queue forms wherever the link is slowest, and only there can it be ordered. A window that follows the delay, as LEDBAT's does,
would need no setting, but needs acknowledgments on one-way connections, and mistakes busy processors for a full link. We chose what routers
do: the operator says the rate, and the sender keeps the queue. Without the setting, links are shared as before.

**Memory** is the merges' 60%, for all long jobs. "Long" is relative to recent queries: with a fixed limit, on a slow link or a small
machine every cohort query would be long, and share the sorts' memory. Checkpoints are no longer cached where the store is a folder and
the room is needed: they had taken up to half of a sort's memory.

**Measured** at a1bf628, with 60 million encounters: the same 25 cohort queries at the same times within 90 s. That is too few for a p95, so
the mean and the two worst waits are shown.

| beside them | mean, s | two worst, s | workers' peak memory, MiB |
| --- | --- | --- | --- |
| nothing | 2.02 | 3.6, 4.4 | 38,104 |
| two sorts and `median_stay` | 2.49 | 4.2, 8.9 | 41,384 |
| a night's merge, and a worker killed | 2.77 | 5.8, 6.2 | 41,737 |
| nothing, at 10 Gbit/s | 1.82 | 3.3, 3.8 | 38,181 |
| two sorts and `median_stay`, at 10 Gbit/s | 2.49 | 4.9, 5.2 | 42,220 |

`prescribing_by_visit` took 177 s there, and the night 200 s against 173 s alone. We did not find the cause of the wait of 8.9 s.
`median_stay` wasted a fifth of its bytes. It lies at the limit between short and long, which moved with each arrival, and our guess is
that it gave up its tasks on crossing it. A job that has begun now changes its kind only at twice or half the limit.

The whole hour, at 4f38f09, then had a p95 of 3.57 s with cohort queries alone and 5.07 s with the general ones, and a worst wait of 7.5 s.

**Not solved.** Workers hold up to a quarter more than their 33,792 MiB. And where the p95 is itself a long query, the rules cost
something: on a slice of the analysts' mix, five of 25 queries took 19 to 52 s while the cores were only 60% busy. Our guess is that long
jobs lack memory, since 40% is kept for short ones even when none runs. Lending it to tasks that end within a second is the next thing to try.

## The analysts' hour at full size: a queue of long queries

**Problem.** 100 queries in 360 s on 32 cores gave a p50 of 3.5 s, a p95 of 140 s and a worst wait of 220 s, where the queries alone take a mean of 5.3 s and 25 s at worst.

**Method.** We ran the real scheduler in simulated time on the real summaries of the 30 plans at 75 million rows. The workers were a fluid: 9.5 cores and twice 3,100 MiB a party, given out by rank,
with 5 ms a flight and 3 ns for each byte of a checkpoint. Its one free constant is the time for a unit of planned work. At 1.5 ns the queries alone take a mean of 4.6 s. At 1.75 ns the hour gives
2.9, 164 and 227 s, close to what was measured. There the work is 131% of the machine: **the hour is an overload, and no fault has to be assumed.**

We had suspected the rules of memory ("Not solved", above). In the model, cores were idle for 1% of the time in which four or more queries were open, checkpoints were 3% of the work, and nothing was dropped.
The model knows nothing of caches or of threads that wait for each other.

**Orders, on one preemptive server**, with the planned costs, 30 hours each. The p95 in seconds, with the p50 in brackets:

| order | load 75% | 100% | 130% |
| --- | --- | --- | --- |
| as it was, with one researcher | 25.1 (1.3) | 61.6 (1.7) | 156 (2.2) |
| the same, if a researcher's earlier queries do not count | 23.2 (1.3) | 55.2 (2.1) | 135 (3.1) |
| least work left | 21.3 (1.2) | 56.4 (1.7) | 154 (2.2) |
| smallest first | 25.6 (1.2) | 67.0 (1.7) | 167 (2.2) |
| first come, first served | 24.8 (8.0) | 56.2 (27) | 129 (75) |
| by arrival plus twice the work left | 22.6 (3.3) | 51.6 (17) | 120 (58) |
| Moore and Hodgson's rule, with the least deadline that a twentieth miss so far | 18.9 (2.4) | 35.9 (6.9) | 78 (28) |
| by arrival plus twice the work left, and a twentieth are deferred | 20.2 (3.0) | 32.4 (4.7) | 75 (13) |
| Moore and Hodgson's rule, with the best deadline in hindsight | 15.1 (1.5) | 25.7 (2.5) | 61 (7.3) |

Least work left spreads the delay over the largest fifth of the queries, since they are of like size. The p95 is lowest if five take all of it. A fixed deadline was good at one load only.
We took the counted deferrals, which need no true times, and kept short jobs in front, which keeps the median.

**Each change by itself**, in the real scheduler at 1.5 ns, as means of seven hours:

| | p95, one researcher | p95, ten | worst, one |
| --- | --- | --- | --- |
| before | 102 | 121 | 181 |
| long jobs by when they are due | 98 | | 117 |
| and four of a hundred deferred | 68 | | 273 |
| and five | 60 | 122 | 245 |
| and no turns among researchers with one or two long queries | 60 | 68 | 245 |

**Even shares had brought equal sharing back**: with ten researchers, each with a long query, all took turns and all ended late. The acceptance run has one researcher, and could not show it.
Counting a researcher's earlier long queries against the next cost 13 s. Factors of 1 and 4 for the work left cost 3 and 4 s. The protected turns cost under 1 s.

**On ten other hours**, before and after:

| ns, and load | p50 | p95, one researcher | p95, twenty | worst, one |
| --- | --- | --- | --- | --- |
| 0.75, 58% | 1.3, 1.4 | 19.6, 17.1 | 24.1, 17.1 | 35, 46 |
| 1.1, 84% | 1.8, 1.8 | 41, 32 | 50, 32 | 71, 108 |
| 1.5, 113% | 2.4, 2.5 | 106, 70 | 134, 76 | 182, 284 |
| 1.75, 131% | 2.9, 2.8 | 164, 113 | 188, 128 | 227, 355 |

**The cost.** The worst wait grows by half, the mean by up to a seventh with one researcher, and the 96th percentile is no better. Of the 40 hours with one researcher, one had a worse p95 than before, by 8 s.
The first column matters more than any order: **halving the work divides the p95 by four or five.**

**Checkpoints cost more than the model had it** ([K1401](bugs/K1401-a-checkpoint-s-layout-was-quadratic.md)), so we tried to have fewer. With 6 ns a byte, and 1.2 ns for a unit of work:

| | p95 | cores idle in a queue | checkpoints, s of the machine |
| --- | --- | --- | --- |
| long jobs' outputs get 20% of the memory, as they do | 44 | 2% | 26 |
| 40% | 52 | 7% | 18 |
| 40%, and a long job waits for that room | 69 | 14% | 8 |
| 20% of twice the memory | 41 | 0% | 17 |
| checkpoints are free | 36 | 2% | 0 |

Outputs that stay in memory take the room of tasks, so the share stays.
