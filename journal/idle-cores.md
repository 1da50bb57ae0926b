# Idle cores under a queue

**Problem.** In the analysts' busiest hour the p95 was 54 s, while [the cores were only 60% busy](busiest-hour.md) and a quarter of
the busy time was the kernel's. We meant to make the kernels faster, and profiled first.

**How measured.** A quarter of the full size: 15 million encounters on 8 cores of EPYC with AVX-512, one worker a party, a quarter of
the memory, TLS and 5 ms a flight. Memory is given times four. The load is the same 30 of the analysts' queries, dealt by weight, at the same
times within 100 s. Two such machines were used. Each row is one run, and a machine's processor time for the same work drifted by up to 15%.

## What the profile said

A bit cost 1.35 ns, and no kernel stood out. In per cent of the busy time, for the cheaper queries:

| system calls for messages, and wake-ups | page faults, and giving memory back | proofs' kernels | allocator | sweeps' kernels | the rest |
| --- | --- | --- | --- | --- | --- |
| 17 | 15 | 21 | 9 | 10 | 28 |

With twice the memory and nothing else changed, the same queries took 0.90 ns and not 1.16, and `stay_and_charge_by_site` took 6.2 s and not 10.4. So there were two
faults, and neither was arithmetic.

- **A busy worker was always over its allowance**, since the cache and the tasks' claims added up to all of it. Each thread's heap also holds a page for every size that it has used. So every two
  seconds the worker gave back all free memory, and faulted it in again.
- **An expensive query's tasks ran in several waves**, each of which waited for all its rounds again.

## What we tried

| machine | version | memory, GiB a party | turns: leader, others | mean wait, s | second worst, s | user + kernel, s | page faults, millions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B | 8b0ad91 | 11 | 4, 2 | 11.4 | 56.5 | 476 + 169 | 14.8 |
| B | a sixth left to the allocator | 19 | 4, 2 | 9.6 | 51.5 | 469 + 118 | 1.8 |
| B | and brief queries borrow memory | 19 | 4, 2 | 9.4 | 34.0 | 469 + 123 | 2.8 |
| B | | 19 | 6, 6 | 7.5 | 24.7 | 460 + 114 | 2.7 |
| B | | 19 | 4, 10 | 7.6 | 26.4 | 446 + 101 | 2.1 |
| A | | 19 | 4, 2 | 9.6 | 37.5 | 403 + 130 | 3.1 |
| A | | 19 | 4, 4 | 8.8 | 28.4 | 398 + 116 | 2.4 |
| A | | 19 | 6, 6 | 7.5 | 25.2 | 404 + 108 | 3.2 |
| A | **chosen** | 19 | **10, 10** | **5.8** | **20.0** | 371 + 90 | 3.7 |
| A | | 19 | no limit | 6.1 | 21.1 | 382 + 91 | 2.7 |

A worker there counts on two cores. A *turn* is the right of a thread to compute until its next message.

**Our guess was mostly wrong.** We had blamed the 40% of memory that is kept for short jobs. Lending it moved the waits of the brief
queries ahead of the longest, and hardly changed the mean. What left the cores idle was the limit on turns. A task goes on only when it has had its
turn at all three parties, a thread keeps its turn while it waits for a connection or a core, and another job learns of a free turn only by looking, up to 10 ms later. With one turn for each core, all
those gaps were idle time. There are now five, for every rank. We kept a limit, since it costs nothing here, and without one a sort's hundreds of
threads of low priority would together outweigh a cheap query.

The limit on the leader [had once saved a fifth of the processor time](busiest-hour.md). It saved none here. We guess that it had saved page faults, by keeping the worker nearer its allowance.

**The price** is memory: `trefoil dev` now gives a party 19 GiB and not 11, on a machine of 101 GiB or more. Under the load above, the workers' peak was at most 1.3% above their allowance, where it had been 40% above.
With 11 GiB, and a sixth of that set aside, the mean wait was still no worse than before (8.9 s).

## What it cost elsewhere

Twenty cheap queries within 60 s, alone and beside all four general queries at once, three of which are large sorts. The mean wait and the second worst, in seconds:

| a sort's turns for each core, while a short job runs | alone | beside the sorts |
| --- | --- | --- |
| five, like any job's | 0.95, 1.51 | 1.40, 2.59 |
| **one**, on another load of the data | 0.91, 1.38 | 1.18, 2.02 |

The first is more than the 1.5 times that we allow. So a merge, or a query of over 20 s, now *stands back*: while a short job runs, it has one turn for each core, as it had before.
The long queries of the analysts' mix are briefer than that, and keep five.

Beside the sorts the workers held up to 8% more than their allowance, so that is not wholly solved. A first load and a night peaked at 12,476 MiB in all nodes, of the 14,592 that the workers were allowed.

## Checkpoints from 20 s

`polypharmacy`, `top_drugs_after_diagnosis` and `end_of_life_care` were planned at just over 10 s, and so wrote every task to the store. By the profile, copying, hashing, writing and reading those files
took about 18% of their processor time, at every run. Without checkpoints, a lost worker costs such a query at most its own length again, and a party that stays away ends it with exit 3, like any short query. A query now checkpoints from 20 s, which leaves a factor of
two below the sorts of 40 s that must lose little. Merges checkpoint from 10 s, as before. We did not time this change by itself.

## Set aside

- **Huge pages**, again. Warm, they gained about 4% of user time, which is within the noise, and the first run of each query took twice the kernel's time.
- **A shorter second round of the proof** (on paper). Five variables for seven would save 3% of the processor, and add 5% to the bytes.
- **The allocator**, which has a tenth of the busy time, mostly in cache misses on the small planes at the tops of trees. We found no remedy but an allocator of our own.
- **One wake-up for each delayed message**, and not two. It would save about 1%, and only where the delay is imitated.
