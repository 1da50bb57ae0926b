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

**Kept: all begin, and one is favoured.** The scheduler names one query, the earliest due, until it ends. Its attempts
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

**Not solved.** Priority orders processors, not links. Where bandwidth is the limit, queries still share it equally.

## Not solved: a large sort holds everything up

At full size, with the four general queries in the hour, the cohort queries' p95 was 86 s. Without them it had been 4.2 s. The
coordinator's log shows how. `prescribing_by_visit` was opened at 14:50:06, and for 45 s cohort queries passed it, in 1 to 4 s each.
Those opened from 14:50:55 on then waited until about 14:52:20, shortly before it ended, and the queue took another minute to clear.

Our reading of the code, not yet tested: a sort's tasks for its buckets are large and take thousands of rounds. Only merges are held to a share
of a worker's memory (`BACKGROUND_SHARE`), so those tasks take all of it, and nothing takes a running task's memory away. Priority orders
the processors, and does not help a query that is never placed. With two sorts at once the nodes also held 64,986 MiB, so the claims are too low.

The remedy to try first is to hold every job that checkpoints to that share, and to give it the merges' queue. We had not seen the fault
before because this was the first run at full size with general queries in the mix.
