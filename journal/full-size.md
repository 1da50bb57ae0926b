# Full size: 75 million rows on one machine

All figures are from `bench/load DIR 60000000`, `bench/peak` and `bench/cohort`, on 32 cores of AMD EPYC that ran
nothing else (AVX2 and VPCLMULQDQ, no AVX-512, in the one run that asked). All three parties share the machine, with 2
workers and 12 GiB each, at 5 ms each way. Each version had a fresh machine. Figures are single runs unless several
are given. Memory is the resident size of the nine nodes; disk includes the hospitals' files.

## Load and night

| version | load, s | night, s | peak memory, MiB | peak disk, MiB |
| --- | --- | --- | --- | --- |
| goal | 900 | 90 | 48 GB | 45 GB |
| 7f4acd3: 268 planes | 384 | 78 | 50,052 | 35,338 |
| with stored help: 366 planes | 424 | 117 | 48,062 | 51,548 |
| 7e38ae4: help derived late | 424 | 104 | 30,431 in the load, **62,082 in the night** | 38,092 in the load; the night adds 22,579 to the 11,743 stored |

**The night misses its goal, and so does its memory.** In the 117 s night, the network's last pass took 62 s, all
before it 14 s, and the stages after it 40 s. A gate runs as early as it can, so the help's gates ran in the first of
those stages, and 6.9 GB a party went through checkpoints to the last. Holding them back (`Circuit::after`) left
2.4 GB, and brought the disk within its goal.

We do not know why the last night took 62 GB. It differed from the one before in that a query had just run. Our
guess: the allocator still held that query's memory, and the stage that copies a night's columns reads whole stored
chunks while it is charged only for the third that it keeps. It was measured once; see the last section.

The allocator kept freed memory for two minutes in the first row, and for 20 s since. The nine queries then peaked at
42,135 and 35,701 MiB, but their plans had changed too.

## A kill during the load

At 7e38ae4, party 0's node was killed 339 s into the load, and started again 2 s later.

| killed | load, s | peak memory, MiB | peak disk, MiB |
| --- | --- | --- | --- |
| nothing | 424 | 30,431 | 38,092 |
| a worker | 398 | 29,934 | 38,973 |
| the coordinator | 425 | 26,854 | 37,772 |

The cost of a kill is less than the difference between runs. The new coordinator resumed from 160 checkpoints. All 18
uploads were acknowledged each time, and a count, a distinct count and a sum over the encounters came out the same.

## Cohort queries, one at a time

The median of two runs after a first. These runs did not compare the answers with DuckDB's. Its times are the best of
three, on the machine of the first column, on data from `workload/generate.sql`.

| query | 7f4acd3, s | 7e38ae4, s | processor s, all nodes | MB a party | rounds | DuckDB, s |
| --- | --- | --- | --- | --- | --- | --- |
| comorbidity | 4.81 | 5.11 | 148 | 2,420 | 112 | 0.105 |
| cost_by_exposure | 5.46 | 5.35 | 147 | 2,662 | 194 | 0.066 |
| drug_after_diagnosis | 3.54 | 2.44 | 69 | 1,209 | 137 | 0.051 |
| feasibility | 1.01 | 0.81 | 22 | 373 | 86 | 0.086 |
| late_adverse_event | 2.85 | 1.95 | 52 | 894 | 170 | 0.060 |
| new_users | 3.92 | 2.00 | 60 | 1,103 | 129 | 0.104 |
| prevalence_by_year | 1.67 | 1.55 | 45 | 732 | 89 | 0.052 |
| readmission | 2.18 | 1.49 | 44 | 695 | 127 | 0.107 |
| recurrence | 1.76 | 1.14 | 30 | 480 | 127 | 0.047 |
| geometric mean | 2.66 | 2.02 | | | | 0.072 |

## Where the time goes

The processors, at 2.0 to 2.5 ns for each bit that a party sends, about a seventh of it in the kernel. A job is open
10 to 50 ms after it is asked for. Right after a merge, a first run is no slower than the next; after a restart of all
nodes it was up to 2 s slower. We had expected rounds, cold planes or page faults to matter, and tried these, on three
or four queries. `drug_after_diagnosis` stands for them:

| at 7f4acd3 | s | with stored help | s |
| --- | --- | --- | --- |
| as it is | 3.54, 3.78 | as it is | 2.43, 2.65, 2.49 |
| no delay | 3.21 | proofs at the gates' priority | 2.55 |
| no huge pages | 3.44 | segments of 300 pages, not 1,024 | 2.88 |
| 24 GB a party | 3.57 | segments of 4,096 pages | 2.38 |
| 4 GiB a party | 5.42 | messages of 500 KB, not 128 | 2.50 |
| 4 workers a party | 3.90 | | |

Only less memory and smaller segments clearly differ from the noise, both for the worse, so nothing was changed. One
thing helped: multiplying 256 bits at once where there is VPCLMULQDQ but no AVX-512 took a product of the `cohort`
circuit from 1,627 to 1,435 ps, with 32 attempts at once. One attempt alone takes 1,025 ps, which points to memory
bandwidth for the rest. What is left is fewer gates, and fewer passes over memory for each.

## Afterwards: a split night, and the memory

Two later runs, on a Xeon and checked against DuckDB, are in `docs/performance.md`. They showed two things.

**A night took 154 s, as two merges of 70 and 83 s.** The uploaders started about 200 ms apart. The first one's check had
passed before the second had announced itself, so nothing was visibly under way, and a merge began for one batch. We had
assumed that uploads "at once" overlap. A merge now also waits for a lull of 50 ns for each stored row, under 4 s at this size.
The next run made one merge of all 18, and the night took 93 s.

**The memory was mostly the allocator's.** With freed memory kept for 20 s, the nodes peaked at 57,961 MiB. We first cut a
party's allowance from 12 to 9 GiB, expecting 43 GB, and got 53,970 MiB (with 4 workers a party), while the nine queries ran
one after another. Then we stopped keeping freed memory. On the same stored data, with 2 workers and 9 GiB, the nine queries
peaked at 30,757 MiB, and their geometric mean was 1.95 s. The kernel's share of the processor time rose from about a seventh
to a fifth. So keeping it had bought nothing that we could see in the wait. The busiest hour was not run again.

## A quarter of the size

At 15 million encounters, on the same Xeon and build, the load took 93 s and the nine queries 0.93 s (geometric mean), against
369 s (an earlier build) and 1.95 s at 60 million. So the load's time for each row is flat, and a query's falls, from 50 to 26 ns,
because its 0.6 s of rounds hardly grow. Processor time for each row is about level: `comorbidity` takes 1.6 and 1.7 microseconds.
