# The busiest hour, measured: checkpoints, order, and what a bit still costs

**Problem.** The rules in [busiest-hour.md](busiest-hour.md) had only been simulated. The goal is a p95 of 10 s. **It is missed, and the changes below have not been timed at full size**:
that run's set-up outlasted its limit, during the load. [The next entry](long-jobs-memory.md) has those runs.

## Before

4d2e4155, 60 million encounters, the analysts' queries, the default policy, 32 virtual cores of EPYC without AVX-512, 5 ms each way, seed 4242. One run each, in this order, with all answers checked.

| | p50 | p95 | worst, s | core-seconds | written, GB | resident, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 11 GiB a party, under `perf` | 3.1 | 31.6 | 48.0 | 8,777 | 91 | 42 |
| without deferrals | 2.4 | 25.9 | 44.9 | 8,352 | 91 | 42 |
| with them, and 22,000 MiB a party | 2.3 | 25.3 | 30.7 | 7,826 | 58 | 61 |

The load took 348 s, and a night 116. One by one, the queries cost 1.92 ns a bit, and their p95 by weight is 14.5 s. **So no order can reach 10 s.**

The cores were idle for 31% of the time with one query open, 12% with two or three, and 7% with more. With twice the memory that was 26, 8 and 5%. Counted, flights explain most of the first figure: 171 of them in a mean wait of 4.1 s.
Also counted, tasks need 193 MB for each core that they keep busy, and some dear stages 320 to 380 MB a task. Long jobs had 3.7 GB for ten cores, outputs included.

## What we changed

- **Checkpoints.** We had guessed 10 GB in the hour, not 91. From the profile we put them at a tenth of the processor time. A query now checkpoints only if it lasts 25 times as long as that takes, or a minute. Its outputs may have all the long jobs' memory that tasks do not need.
  The cost: a query of 10 to 60 s with large outputs makes a lost worker's part again, and no longer waits 15 minutes for a party.
  At first a dear query on an idle network got the short jobs' room, and kept it on turning long. The simulation found the workers over their memory.
- **Memory.** `dev up` no longer stops at 11 GiB a party. The third row is about what that gains by itself.
- **Order.** Deferrals showed no gain, and are gone; 4d2e4155 has them. `polypharmacy` takes 5.6 s alone, and waited up to 29. All long jobs had one niceness, and there are five turns a core, so we infer that a job with few tasks shared the processors with those behind it.
  There are now four tiers. A query's thin stages take no turns.
- **TLS records** are decrypted where they were read. That spares a copy and a clearing of each byte. It was not timed by itself.

The order comes from a fluid model of the plans' stages, each limited to the cores that its tasks can use. Means of 60 hours, as p95 and worst wait in seconds:

| ns for a unit of work (measured: 1.45) | equal shares | arrival plus twice the work left | least work left | **the same, and waiting counts up to four times** |
| --- | --- | --- | --- | --- |
| 1.6 | 65, 93 | 41, 62 | 34, 101 | 36, 78 |
| 1.3 | 35, 51 | 24, 40 | 21, 52 | 21, 45 |

## Tried, and left out

The same kind of machine, 14 million encounters, 17 queries, seven at once, with equal answers throughout. Each column ran in turn, the second backwards. The machine got 8% faster during the third. f413b1d1 has the code, and 5505ad8a that for `ring`.

| | the workers' core-seconds | sum of the waits, s |
| --- | --- | --- |
| the changes above, with `ring`'s AES-GCM | 503, 503, 483, 461, 449 | 114, 115, 111, 107, 102 |
| aws-lc's, as before | 489, 502, 463 | 111, 115, 106 |
| tiles, as in 081b82ff | 482, 480, 485, 432, 426 | 109, 108, 109, 97, 96 |
| segments of 3,072 pages, messages of 512 KB | 486, 496, 448 | 112, 112, 104 |
| two turns a core | 499, 503, 456 | 100, 100, 92 |
| writes of 64 KiB | 507, 508, 472 | 114, 115, 107 |
| `SCHED_BATCH`, with a third fewer switches | 501, 508, 461 | 118, 117, 108 |

- `ring` gained nothing here. With AVX-512 it took 6% of the workers' time, about twice aws-lc's share.
- Tiles gain about 4%, for 400 lines and a review of the gates' masks. XORs take 10.4% with them and 11.1% without, so their time seems to go to reading cold operands.
- Larger segments gain about 3%, and need more memory.
- **Two turns a core are the next thing to try in the hour.** They shorten the waits by an eighth, while the whole batch took 2 to 3% longer in the first two columns.

## Where the time is now

Per cent of all samples, in the last run of the first row: the proof 37, free steps 18, gates and masks 6, socket calls 10, TLS with its copies 8, following the tape 2.
Counted, the proof takes about 120 carry-less products of 256 bits for 512 gates. Nothing here offers the factor of two that was the goal. It has to come from fewer gates:
`stay_and_charge_by_site`, `readmission_from_discharge`, `median_stay` and `end_of_life_care` are half of the hour's work.
