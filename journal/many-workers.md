# Using every worker, and twenty billion rows by count

Five changes, each with its own figure. [ten-workers](ten-workers.md) has the run on separate machines.

## Threads

**Problem.** Each incoming gate connection had a thread, and each dial another. A peer has 12 to 30 connections, so 100 workers a party took 27,600 threads.

| option | |
| --- | --- |
| fewer connections to a peer | the threads would still grow with the peers, and the bands of priority would go |
| one runtime of tokio for each band, with stealing | a long message is written with non-temporal stores, whose fence ties it to one thread |
| a few threads for each band, each with its own connections | chosen |

A worker now has half as many readers as cores in each of three bands, one thread for handshakes and one for dials. A test counts no new thread for twelve peers. Attempts' threads were already bounded by the cores. We did not time the readers by themselves.

## Odd chunks

**Problem.** With 72 chunks on 64 workers, the same eight had two chunks of every query.

| option | |
| --- | --- |
| the least busy of several homes, for each task | a chunk's stages would part, and fetch whole planes from each other |
| turn the odd chunks round with every query | a query on an idle network would find cold caches |
| turn them by the query's *seat*, the lowest number that no running query has | chosen |

| simulated, with many queries waiting | the most that fixed homes allow | busy now |
| --- | --- | --- |
| 72 chunks on 64 workers | 56% | 97% |
| 97 on 64 | 76% | 87% |
| 9 on 8 | 56% | 97% |
| 9 on 64 | | 84% |

On real processes with narrow links, each of 8 workers answered 0.81 times as many queries of 9 chunks as each of 3. It was 0.57 (measured, one run).

Tables with fewer chunks than workers begin at different workers. Longer ones do not, since a stage of 73 chunks mostly reads the same chunk of one of 72.
The simulation found a panic in the first version, and with it that a worker which had been left out for a dead link no longer counted its chunks.

## The lane where memory is short (K1524)

The lane's tasks had 15% of a worker's memory. On 5,500 MiB that is one task of a sort, for eight cores.
These are simulated: real plans for 100 million rows, 10 workers of 8 cores and 2.5 Gbit/s, a night, and 200 queries in 12 minutes.

| `--memory-mib` | the lane's tasks | long jobs' least share | night, s | p95, s | worst, s |
| --- | --- | --- | --- | --- | --- |
| 5,500 | 15% | 60% | 507 | 28 | 437 |
| 5,500 | **224 MB a core** | 60% | 291 | 15 | 247 |
| 5,500 | 224 MB a core | 80% | 240 | 11 | 153 |
| 9,500 | 15% | 60% | 315 | 10 | 161 |

The median was 0.65 s in all. We took the second row, which changes nothing above 1.5 GB a core. The third leaves short queries 90 MB a core, and the model knows too little of memory to risk that.

`simulation/billion.rs` runs the same at full size: a billion rows, and 100 such workers of 9,500 MiB. With the change, the p95 is 20 s, the worst 299 s and the night 302 s, and the workers are a third busy (simulated, before the night was spliced).
It takes eight minutes with a pass of the scheduler every 50 ms. With one every 10 ms it had not ended after a quarter of an hour, and most of that was the scheduler's own time.

## Workers check the timeline

A replaced timeline is deleted only when all three parties have read the new one. That reading, and the daily scrub, now go to each chunk's home, which the coordinator knows from the placements that it has seen.
Beside S3 the worker drops the replaced timelines from its cache, and keeps the new planes as far as they fit.

**Why that is as safe.** A worker and its coordinator trust each other, and a worker gets commands only while it has the same store. It makes the very check that the coordinator made.
Its word counts only for *sound*. After any other answer, or none, the coordinator reads the object itself, so it alone finds damage and loss.

**Not done: repairs still pass through both coordinators.** Workers of different parties have only the mesh between them. A loan over it would be a new way for shares to leave a party, and a worker's late write could bring back an erased object. Both need an argument and tests of cheating.

## Routes as runs

**Problem.** At 16 billion encounters, 78 of the 100 queries of `held-out-5` took over 1 GiB to plan, and about half passed 5 GB (measured, with `costs`). A route listed every piece of every chunk.
We had expected only the transpositions, which are the square of the chunks. But each `cut` and `rechunk` of each wire also listed 19,000 chunks.

A route is now a list of *runs*, laid end to end: zeros, rows of a source, or cells in two nested loops. A circuit keeps equal routes once.
**99 of the 100 now take at most 497 MiB**, and 17 s in the profile `quick`. The 52 that could be compared have the same gates, rounds and stages as before.

- `transfer_flows` still fails. It merges two whole tables, and `circuits/src/merge.rs` follows each line of each tile.
- **Twenty billion rows still cannot run.** A job's summary and its placements list every pair of tasks, so the planner refuses a query with more than 2^26 of them. That needs exchanges in two steps, and a scheduler that counts by stages.

## No bound on a job's tasks

A job could have 2^18 attempts, so nights stopped at 3.4 billion rows. The accounts already bound what matters, the attempts that may have been guesses, and [the argument](../docs/security.md#the-soundness-sum) needs no more. The job's own count is deleted.
At most 2^18 attempts can be under way at once, which a merge could reach only on over 16,000 cores. No real night of that many tasks has been run.
