# Memory by promise, and a lane for expensive queries

**Problem.** In the busiest hour at full size the p95 was 232 s, and four queries were refused for lack of 12 to 24 GB of scratch space. One query took 120 s alone, and 15 s at a quarter of the size.
**Nothing below was timed at full size.** Each figure is counted from plans, simulated, or timed at an eighth of the size on a busy machine.

## Why an expensive query cost more than its bits

Counted, for `workload/held-out-5` at 75 million rows, with the plans of 48f3a9b1. A party had 25 GB. Its tasks had 14.6, its long jobs 11.7, and their outputs 9.4.

| | Gbit | work, s | with moves | waiting outputs, GB | widest stage, GB |
| --- | --- | --- | --- | --- | --- |
| `recruiting_providers` | 64 | 126 | 270 | 7.7 | 7.6 |
| `sas_died_in_hospital` | 171 | 270 | 312 | 5.7 | 10.9 |
| `sas_follow_up_after_discharge` | 203 | 379 | 464 | 9.5 | 30.3 |
| `transfer_flows` | 2,712 | 3,658 | 4,218 | 28.3 | 59.5 |

- **A cliff.** If a query's outputs passed their room, all of them went to the store ([B4401](bugs/B4401-a-long-query-went-to-disk-on-an-idle-network.md)). A quarter of the rows stays below that on the same machine.
- **Moves.** They were not in a task's work, and are half of `recruiting_providers`. With 44 products for a moved row, two timed queries took 0.6 ns for each unit of work.
- **Waves.** A stage of `transfer_flows` has 52 GB of tasks, each of 4,609 rounds. Each wave then takes 23 s, whatever the processors do.

We did not have the query of 120 s, and reproduced a factor of 1.2 to 1.6, not of 2. Our scratch space was in memory, so a real disk may explain the rest.

## What we changed

[The scheduler's README](../crates/scheduler/README.md) has the rules.

- **Tasks push the cache out.** They have 10/12 of a worker's memory, where they had 7/12. `dev up` gives a party 2/9 of the machine, where it gave 3/16.
- **Outputs are promised in the order of size.** If a large job's peak were set aside from its start, nothing else would fit for minutes. So a promise binds only larger jobs. The smallest job that has begun had room for its peak when it was admitted, no larger one takes that, and so all finish in turn.
- **Only the excess goes to the store.** Each stage that waits at a peak sends the same part of its tasks there, which needs no record of what is where.
- **A job's kind is fixed by its own cost**, and no longer by the recent queries. Memory is lent while no two jobs have met for 20 s, and a task may borrow twice.
- **The lane.** A smaller expensive query may pass a larger one. Otherwise one query of ten minutes could put more than five others behind it.

## Timed

7.5 million encounters, four shared cores, one worker a party, 5 ms each way. The old program had 3,000 MiB a party. The new one had 3,550, and gave tasks 11/12. One run each, after a cheap query.

| | old: wait, core-seconds, MiB written | new |
| --- | --- | --- |
| `sas_follow_up_after_discharge` | 35.8, 109, 2,021 | 28.9, 109, 1 |
| `recruiting_providers` | 29.4, 88, 2,074 | 18.0, 68, 0 |
| `sas_died_in_hospital` | 32.4, 99, 0 | 27.4, 98, 0 |

**Half an hour's traffic, 50 queries in 180 s, showed no gain.** The p50 and the p95 were 1.9 and 37 s before, and 2.2 and 44 s after. Other programs left the second run 22% less processor time, so the waits say little.
Both runs gave the same 49 answers, and were stopped with `transfer_flows` unfinished. A party wrote 17.4 GiB before, and 3.6 after.

A worker held 1.22 times its memory before, and **1.35 times** after. With `transfer_flows`, 500 to 1,000 MiB lay outside the region for planes. So we took a twelfth back as slack, which was not timed.

## Simulated

The real scheduler ran the real summaries of the full-size plans in `simulation/fluid.rs`: ten cores, 0.7 ns for a unit of work, and 12 GB of scratch space. The plans have caps and stored moves.
These are means of eight hours. The model knows nothing of a disk's queue, or of threads in each other's way.

| | p50 | p95 | worst, s | refused | memory, of that offered | scratch, GB | written, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the old scheduler and memory | 0.87 | 18.2 | 57 | 0.9 | 1.18 | 9.5 | 14 |
| the old scheduler, with the new memory | 0.88 | 18.6 | 53 | 0.9 | 1.20 | 5.7 | 4 |
| **the new one** | 0.87 | **17.0** | 274 | **0** | 1.00 | 8.0 | 40 |
| with 25% for the lane's outputs, not 40% | 0.87 | 16.7 | 281 | 0 | 1.00 | 11.6 | 56 |
| with 70% | 0.88 | 29.6 | 306 | 0 | 1.05 | 7.9 | 35 |
| with 25%, and 8 GB of scratch space | 0.86 | 16.0 | 357 | 0 | 1.00 | 7.0 | 11 |
| with 25%, and the lane from 1,500 gates | 0.87 | 16.7 | 284 | 0 | 1.00 | 11.9 | 56 |
| with 25%, and the lane from 6,000 gates | 0.88 | 18.2 | 284 | 0 | 1.03 | 10.0 | 54 |
| with 25%, and a fifth of the time for the lane | 0.89 | 19.5 | 279 | 0 | 1.00 | 11.9 | 57 |

The old rows leave the refused query out, and so have two fifths less work. **The gain is that the worst query is answered, and the others do not pay for it.** The p95 is close to what its query takes alone, so only cheaper plans will lower it.
The goal of 180 s for the worst is missed: `transfer_flows` takes 133 s alone. A larger share for the lane bought 2 s of that for 3 s of the p95.

With the older plans over five queries an hour were expensive, and the p95 was one of them. It was then 49, 39 and 34 s for a lane from 2,000, 3,000 and 6,000 gates. **The lane helps only while it has at most five in a hundred.**

## Wrong guesses, and what we left out

- We expected more memory to be safe. The simulation found [B4402](bugs/B4402-branches-shared-their-memory.md) at once.
- Freeing each output at its last reader, and not each task's outputs together, lowers most peaks by under a quarter, and the two largest not at all (counted).
- Nothing moves outputs from memory to the store once they are made. A query that has borrowed memory for them keeps it until they are read.
- Workers do not touch their memory when they start. That would save the first query a second (timed), and take two thirds of a laptop for an idle network.
- A query whose outputs exceed the store cannot checkpoint them all, so a lost worker can cost it all of its work. Keeping a cut of the graph every minute would bound that.
