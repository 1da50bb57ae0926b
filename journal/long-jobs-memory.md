# More memory for long jobs, and no fewer turns

**Problem.** The goal for the busiest hour is a p95 of 10 s. [The last entry](the-hour-at-full-size.md) left it at 19, with idle cores, an untried number of turns, and a wait of 173 s that nobody had explained.
**It is still missed: 10.1 s on the analysts' queries, and 251 s on a new set**, and we think that most of that gain is from cheaper plans, which landed at the same time.

All runs: 60 million encounters, the default policy, seed 4242, 32 virtual cores of EPYC without AVX-512, about 24 GiB a party, 5 ms each way, and every answer checked against DuckDB.

## The whole hour

One run each, of 100 queries in 360 s, on a network that had just been started.

| commit | queries | p50 | p95 | worst, s | |
| --- | --- | --- | --- | --- | --- |
| 8b64f0b3 | the analysts' | 2.8 | 19.4 | 32 | the load took 548 s, and a night 323 |
| 8b64f0b3 | the same again | 2.4 | 19.5 | 29 | |
| 8b64f0b3 | `workload/held-out-4`, sampled by weight | 2.0 | 27.5 | 173 | |
| 2d96c3d2 | the analysts' | 2.1 | **13.6** | 31 | 6,000 core-seconds; 0.15 GB written, where it was 58 |
| 2d96c3d2 | the same arrivals, with a worker paused for 60 s, one killed, and party 0's coordinator killed | 2.2 | 15.4 | 34 | 6,200 core-seconds |
| e63ef87b | `workload/held-out-5`, sampled by weight | | | | stopped at 780 s; at least five had no answer ([K1870](bugs/K1870-queries-fail-beside-large-sorts.md)) |
| e63ef87b | the analysts' | 2.4 | **10.1** | 25 | 4,850 core-seconds, with [cheaper folds](within-a-patient.md). The load took 567 s, a night 329, and the disk 46 GB |
| e63ef87b | `workload/held-out-5`, another sample | 2.9 | **251** | | stopped at 780 s, with one query running; two were refused for 10 and 27 GiB of room; 17,400 core-seconds |

**The new set is past the machine's capacity.** Its mean query has four times the gates of the analysts', so its waits are a queue's.

Faults cost **1.14 times** the p95, where 1.5 is allowed. For 2d96c3d2 each hospital sent the load and the first night as one batch, which took 541 s.

## Slices of the hour

One running network at 9cad2026, whose settings were changed between runs. Slice A is twelve of the analysts' queries in 22 s. Slice H is ten in 33 s, with four dear ones of `held-out-4`, of which three shuffle the table.
**The machine got a sixth faster during the series**, so compare neighbours. The rows are in the order of the runs. "Displaces" is the number of turns that a more urgent job's thread takes from the others.

| slice | turns a core | displaces | long jobs' memory | sum of the waits, s | core-seconds | idle |
| --- | --- | --- | --- | --- | --- | --- |
| A | 5 | 1 | 60% | 73.8 | 881 | 9% |
| A | 2 | 1 | 60% | 60.9 | 793 | 13% |
| A | 5 | 4 | 60% | 62.0 | 839 | 12% |
| A | 3 | 2 | 80% | 78.4 | 941 | 11% |
| H, under `perf` | 5 | 1 | 60% | 166.8 | 1,811 | 6% |
| H | 5 | 1 | **80%** | 126.8 | 1,599 | 11% |
| H | 2 | 1 | **80%** | 132.1 | 1,577 | 15% |
| H | 5 | 4 | **80%** | 126.4 | 1,512 | 13% |
| H | 5 | 1 | 60% | 151.5 | 1,683 | 6% |
| A | 3 | 2 | 80% | 53.5 | 750 | 12% |
| A | 5 | 4 | 60% | 58.4 | 787 | 13% |
| A | 2 | 1 | 60% | 57.9 | 760 | 14% |
| A | 5 | 1 | 60% | 57.3 | 766 | 10% |
| A | 5 | 1 | 80% | 57.4 | 754 | 10% |
| A | 1 | 1 | 60% | 58.3 | 712 | 22% |

- **Memory: kept.** Long jobs had 60% of the tasks' memory, however much there was. They now have all but the 224 MB a core that short jobs need, between 60 and 80%. That took a sixth off H's waits, and nothing off A's.
  `readmission_by_discharging_site` had found the room taken by a dearer query, written checkpoints, and waited 51 and 55 s. It now waits 14 to 17. **The dearer one, `y70_code_list_review`, went from 43 and 49 s to 55 to 58.** The cheap ones did not change.
- **Turns: as they were.** We had expected an eighth from two turns. The first pair seems to show it, and the steadier runs at the end show nothing. Fewer turns save about the processor time that they leave idle.
- **Drawing a shuffle's order: kept.** It was 9% of H's samples. Places are now drawn 512 at a time and prefetched, and the order is the same. A move of 1.2 million rows, three runs in turn: 5.6, 5.8 and 5.7 ns a row became 4.0, 4.1 and 4.4 on one core;
  12.0, 12.3 and 13.2 became 10.8, 9.3 and 9.7 on all 32. We had hoped for half. That is about 2% of H, which we did not time again.

## Idle cores

`stay_and_charge_by_site` alone takes 11.8 s with the cores 9% idle, nearly all in its last second. `end_of_life_care` takes 13.5 s at 19%, with 0.4 s of planning, gaps between stages, and 0.6 s of thin rounds at the end.
`i2b2_three_panels` takes 0.7 s at 37%. So the queries that set the p95 are bound by the processors.

## The wait of 173 s

That run did not record which query it was. Counted, it can hardly be another than `recruiting_providers_dx98`: the sample's dearest, with 2,500 tasks, 1,700 flights, and 25 GB of outputs for each party to checkpoint if another long query
holds memory. At H's rate that is 50 s alone, and it is last in line. We did not run it again.

## Rejected on paper

| idea | why |
| --- | --- |
| staggering the tasks of a stage | The idle time is at the ends of stages and of the query, where a carry needs every chunk. The last task's thin rounds stay exposed. |
| fusing free steps | For each gate of the analysts' mix they read 6.6 bits and write 3.6, in each share. Values that one free step makes for one other are about 0.6 of those, so a few per cent of the time at most. |
| a cheaper proof | By count its grids are near the rate of the carry-less product. [The known savings](processor-time.md) are 7% or less each, and need new arguments. |
| keeping more stored planes | The fullest cache held 4.3 GiB of its 5, so nothing was read twice. |
| costing the stages in parallel | It is 20 to 60 ms of the analysts' dear queries. The planners were 0.4% of A's samples. |

Link-time optimisation was not tried.

## Left

- A task's `work` counts a move by its bits, though much of its time goes by its rows. `drugs_ordered_in_acute_care` is ranked as a short job, and took 12 s in H.
- In one run of H that query had 292 attempts placed again, with no fault. So had two queries on cold caches, 220 and 402. We do not know how many of those had done any work.
