# One account of a worker's memory

**Problem.** `--memory-mib` was advice ([U25](bugs/U25-workers-passed-their-memory.md), [X2610](bugs/X2610-a-wide-merge-takes-gigabytes.md)). The goal was 1.25 times the setting and a fixed amount, with no deadlock and no slower hour.

## Where the bytes were

All runs had four cores of a busy machine. A script read each worker's mappings at its peak.

| load | `--memory-mib` | peak | in the region for planes | elsewhere | threads | peak now | threads now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nights on 300,000 rows | 1,000 | 1,403 after six nights | 802 | 601 | 349 | 1,060 after two, where it was 1,173 | 125 |
| sorts, nights and extracts at once | 200 | 941 | 300 | 641 | 187 to 265 | 557 | 89 |
| a merge of rows of 10,000 bits | 1,000 | about 4,000, in an earlier run | | | | 1,052 | 36 |

So most of the excess was not in planes. It was in the heaps of idle threads, in plans and tapes, and in short planes.

## What we chose

- **The worker keeps the account** (`worker/src/memory.rs`). An attempt claims its stage, then its inputs, then its arena, and waits if they do not fit. The earliest attempt at a worker never waits, which rules out a deadlock among the parties.
- **The scheduler's estimates stay as they were.** They count a stored input as shared with the cache, and let a job's stages share memory. That is what usually happens, and about 70 constants were tuned by it. Claims may pass the setting by an eighth and 128 MiB, so they seldom wait on a large worker.
- **Plans are packed by stage**, and a stage of over 400,000 steps is cut. A step takes about 340 bytes while its tape is made.
- **One task may take half as much again as the scheduler deals out, and 256 MiB**, with its program and its inputs' pieces. It was 2 GiB on any worker. A long job's outputs go to the store to leave such a task room.
- **Reads of the store take turns**, 12 of each kind in a folder and 64 in S3.
- **The region's unit is 8 KiB**, where it was 32, and a block may cross a word of the map. It knows which pages it has touched, so giving them back is cheap enough to consider every 10 ms.

## Rejected on paper

| option | why not |
| --- | --- |
| Exact estimates in the scheduler | A tape would be charged to each task of its stage, and a cached plane twice. Fewer tasks would run in the hour, and "one attempt is always taken" would still pass the limit. |
| Waiting by the process's real size | An attempt grows after it is let in, and free memory that cannot be given back would make a worker run one task at a time for good. |
| Refusing an attempt that does not fit | Each refusal costs one of a task's 32 tries. |
| Waiting strictly in order | The bound is tighter by one task, but a cheap query would wait behind every large task. |
| A limit on the runtime's blocking threads | A slow write would then hold up the check of the store, and the simulated delay of links sleeps on such threads. |
| Making an upload wait with its first part | The part is in memory meanwhile, and the client gives up after 90 s. It now waits before it is told what to send. |

## What is proved, and what is only measured

The claims never pass their limit by more than the earliest attempt's, and the outputs that such attempts have left. We first thought that the scheduler keeps a worker from being full beside a large task, and [a test showed otherwise](bugs/B6705-a-large-task-came-on-top-of-a-full-worker.md). Later attempts now leave such a task its room.
That the process then stays within the stated bound is measured. It could pass it if one task takes nearly all that a worker allows, beside outputs that wait in memory.

## What it costs

Two million rows, one worker of 3,000 MiB a party, 5 ms each way, and four cores of a busy machine. `bench/hour --clients 4 --count 20` ran on the old and the new program in turn, and every answer was right.

| | old | new |
| --- | --- | --- |
| p95, s | 2.58, 2.88, 3.21 | 2.57, 2.52, 2.67 |
| the workers' processor time, s | 26.3, 27.1, 25.9 | 25.4, 24.1, 26.8 |
| a worker's peak, MiB | 1,272, 1,233, 1,258 | 1,151, 1,113, 1,142 |

With 12 clients and 80 queries, the p95 was 14.4, 15.2 and 14.0 s before, and 13.7, 16.0 and 15.4 after. The queries an hour were 7,170 to 7,530 before, and 7,190 to 7,400 after.
It was not timed at full size. A worker that is short of memory is slower than it was, since it no longer takes more.

## Pushed further

- **530 batches of one hospital** lost a patient who was in all of them in 18 s. A worker of 200 MiB peaked at 220, and a coordinator at 347.
- **A union of sorts** still has one task for all of them: 203 MiB for one window over 60,000 rows, and 754 for four. We guessed at gaps in the arena, and counted about 2%. It is the sorts' widest round, which they share. Such a query is refused on a worker that is too small. Splitting a stage into its independent parts would let it run.
- **A file system of 24 MiB** showed [B6640](bugs/B6640-a-merge-s-cut-filled-a-small-store.md).
