# Benchmarks of earlier builds

[docs/performance.md](../docs/performance.md) has today's figures. Here all three parties shared one 32-core machine, with 5 ms each way between them, no cap on bandwidth, proofs on and the
disclosure policy open, unless a section says otherwise. Every answer was checked against plaintext. Bytes are those of the party that sent most.

## What the fixes cost

[The fixes](bugs/) since `8b0ad91` cost time, and each says what. **The figures in all later sections are from before them.**

The first six rows are of `8b0ad91` and `4ca1d32`, run alternately, three times each, on 32 cores of AMD EPYC that ran nothing else: the 30 queries of `workload/analysts`, each
alone, on 6 million encounters, under the default policy with suppression. Every answer was right. No later fix changes a plan.
The figures that are counted were not counted again: each row names the commit that recorded it.

| | before | after |
| --- | --- | --- |
| a query alone, geometric mean: the median of the runs, and their range | 1.46 s (1.42 to 1.49) | 1.70 s (1.67 to 1.73) |
| its 90th percentile | 3.6 s (3.5 to 4.0) | 5.9 s (5.7 to 6.3) |
| its worst | 8.0 s (8.0 to 8.2) | 11.3 s (11.3 to 13.0) |
| first load; a night | 47 s (42 to 56); 19 s (18 to 20) | 45 s (44 to 45); 19 s (18 to 19) |
| bytes a row from each party: mean; 90th percentile; worst | 23.5; 100; 187 | 27.6; 121; 197 |
| rounds: the same three | 193; 528; 1,156 | 216; 645; 1,312 |
| gates a row, counted at `3208bcc` for 75 million rows, geometric mean | 146 | 172. Later, [S400](bugs/S400-other-ways-to-leave-out-a-few.md) and [S540](bugs/S540-a-filter-drops-rows-of-everybody.md) added 2% to the 26 self-service queries, and a fifth to one of them |
| the greatest rises, counted at `3208bcc`: `prescribing_by_visit` with exact counts of patients; a sum of a quotient in every row | 3,870; 233 gates a row | 35,414; 5,585 |
| a study's join that is not on the patient, counted at `86d22f0`: bytes from each party, and rounds, for fills by hospital on 6,480 stored rows (15 MB and 199 under the open policy, at both commits) | 63 MB, 747; with suppression 30 MB, 474 | 64 MB, 735 (on 6,320 rows). Both sides' patients are now counted ([S11](bugs/S11-join-on-a-provider-counted-one-side.md)), and always exactly ([W1](bugs/W1-suppression-hides-large-groups.md)). Before the counts shared their sorts ([X253](bugs/X253-a-study-s-join-is-slow.md)) it was 102 MB, and passed 120 s under faults on a machine with eight times as much work as cores ([journal/fault-runs.md](fault-runs.md)) |
| planning powers and logarithms, for one random query at full size, just before and after [B600](bugs/B600-a-mean-of-powers-was-too-large-to-plan.md) | 0.7 GB | 1.2 GB, and its plan has six times the gates |
| cells that are now masked | | In self-service: a sum or mean of a computed value, if 1 to 10 patients of its group add nothing to it (S400); and a cell of all but 1 to 10 of a table's patients (S540, [S660](bugs/S660-a-key-leaves-out-a-few.md)) |
| blocks | could be declared | gone ([S12](bugs/S12-blocks-make-traffic-depend-on-rows.md) has the speed that they gave) |
| availability | | No query is answered while a party's store takes no writes. A party whose disks show a snapshot that its log lacks stops, and says what to do. A job that makes no progress ends with exit 3: a call behind a stuck merge after 45 s ([B740](bugs/B740-upload-refused-after-there-is-room.md)). An alarm stands until `trefoil acknowledge`. Uploads need two clocks within five minutes. A query exits 3 if one party is 90 s behind the others, or is queued for 100 s while nothing runs. One on a withdrawn batch is ended after a day, unless it is detached. A detached one can put the erasure off until its ticket ends, eight days at most by default. `audit` exits 3 while a party's log is not whole yet, and leaves out a party whose catalog takes no writes |
| queries that are now refused | | some uses of `real`, and the spellings that [sql.md](../docs/sql.md) names; most of what PostgreSQL rejects; some grouping sets with a constant key or a column of `USING`; `end` as an alias without `AS`; some queries of the proxy's catalog; parameters whose type is in doubt, and some arithmetic on times outside UTC ([docs/clients.md](../docs/clients.md)). Under a study, a query fails where it cannot be told whether a cell is small; where zeros are hidden, so do some joins of a row to several groups ([S781](bugs/S781-an-error-told-of-a-small-match.md)). In self-service with suppression, a page or a top few for each partition that mixes large and small rows, and a scalar subquery of groups whose keys are not fixed. In self-service, a query whose order or rows turn on cells that a table's filter masks, or that leave out only a few patients ([W900](bugs/W900-a-few-outside-a-cell-took-its-row.md)); and a join that lists its pairs: `new_drugs_after_discharge`, `overlapping_861_3335` and `overlapping_pairs` need a steward. 26 of the analysts' 30 stay self-service |
| files that are now refused | | Parquet with zoned times, floats that are too coarse, wrong totals or checksums, or stray bytes before the footer; INT96 times and durations; CSV with stray quotes, mixed line ends or leap seconds |
| a coordinator's memory, in the Helm chart | 4 GiB | 6 GiB, with the processes that plan |
| S3 | | Each write has a CRC-64, and a request with no answer after 2 s is sent twice |
| formats | protocol 6 | [Protocol 22](../CHANGELOG.md#upgrade-steps), so all nodes and clients upgrade together. Each cell of a catalog has a checksum. Holds and stewards' signed releases have new kinds of record. Stored data is taken over, and `8b0ad91` must not be started on it again |

At `74f9956c`, before the last few fixes to the policy and the front end, `judge random` ran 50,000 queries of all five classes on new seeds, a fifth of them under the default policy.
42,277 had PostgreSQL's answer, and **none had another**. The policy declined 4,605, and PostgreSQL failed on 2,998. The other 120 were errors here alone: 44 divisions by zero ([W74](bugs/W74-subquery-that-no-row-reaches.md)),
39 on `CHAR(n)`, 36 too large to plan ([B601](bugs/B601-the-policy-s-counts-make-a-plan-too-large.md)), and one join with more pairs than its bound.

At `aae6e307`, after all but one of the fixes, the 30 queries of the next section ran again at full size, each alone, under the default policy. **Every answer was right.**
The project's tests ran beside them, so their times are no measurement. At `22459a44`, other rows of the same sizes gave the same traffic.

## The main job, on queries that others wrote

The 30 cohort queries of `workload/analysts`, on their own data, under the default policy with suppression, at `464d579`. An outside harness drove the command line, on a
Xeon with AVX-512. It is one run. Tests ran beside the first load and the night, and next to nothing beside the queries.

| | goal | measured |
| --- | --- | --- |
| a query alone: geometric mean; 90th percentile; worst | | 3.6; 14.9; 19.3 s |
| bytes a row from each party: the same three | 12; 60; 400 | 19; 89; 146 |
| rounds, geometric mean | 170 | 239 |
| **busiest hour, ten times as fast: p95** | 6 s | **54 s** |
| its median, and its worst | | 2.6 s, 87 s |
| first load; a night | 400 s; 150 s | 316 s; 119 s |

**The p95 misses its goal ninefold.** Alone, it would be 15 s: that of `polypharmacy`, which sorts each patient's fills. The rest is a queue. At ten times the rate these queries
ask for about all of the machine's processor time, and the expensive ones wait for the cheap ones and for each other.

The planner was worked on with those 30 in view. So the same network then answered [a set that nobody had seen](first-sight.md), each query alone.
24 of its 30 were timed, and all were right: 4.7 s and 25 bytes a row in the geometric mean. Three of them have large sorts, and took 81 to 110 s.
The three most expensive were left out, and our time limit cut off three more, so the whole set is slower than that: it is *counted* at 48 bytes a row, against a goal of 14.
Its busiest hour was not run.

## The main job, on our own nine queries

These figures are from before the present planner, policy and scheduler, and have the policy open.
An outside harness drove the command line, on a Xeon with AVX-512 and data from `workload/generate.sql`. Each column is
one run on its own seed. "Before" is two runs from before the projections, the stored partitions and the faster gates.
Run A had the cohort queries only. Run B is b1ead98, and had the four general queries in its busiest hour too.

| | goal | before | run A | run B |
| --- | --- | --- | --- | --- |
| a cohort query alone, the first time after a night: geometric mean | 1.1 s | 2.22, 2.22 s | 2.10 s | 1.92 s |
| the same, as a multiple of DuckDB | 15 | 22.2, 21.0 | 17.1 | 16.0 |
| the slowest of the nine | | 6.8, 5.7 s | 5.0 s | 3.4 s |
| bytes a row from each party, geometric mean | 8 | 12.9 | 9.9 | 9.9 |
| the most bytes a row | 32 | 35.6 | 17.9 | 17.9 |
| rounds, geometric mean | 150 | 126 | 123 | 123 |
| **busiest hour, ten times as fast: p95** | 2.2 s | **6.8, 8.3 s** | **4.2 s** | **86 s** |
| the same, as a multiple of DuckDB | 30 | 60, 71 | 39 | 666 |
| its median | | 2.4, 2.7 s | 2.0 s | 3.8 s |
| a worker paused halfway, or killed: worst wait over usual | 2 | 1.72, 1.53 | not run | not run |
| first load | 900 s | 765, 369 s | 534 s | 389 s |
| a night of 18 hospitals | 120 s | 154, 93 s | 135 s | 131 s |
| peak disk, MiB | 45 GB | 38,702 | 42,449 | 43,837 |
| peak memory, MiB | 48 GB | 57,961, 53,970 | 51,611 | 50,906 before the hour; 64,986 with two sorts at once |

**The p95, the mean of bytes, the multiple of DuckDB, the night and the memory all miss their goals.** The wait is processor time, which
the three parties share here. `cost_by_exposure` is 7 queries in 100, and takes 2.4 s alone with its planes in the cache.

**A large sort held up the cohort queries**, which is run B's 86 s. [It no longer does](#cohort-queries-beside-sorts-and-merges).

Run A is b0bc246, with [huge pages](huge-pages.md) on. Fuzzers ran beside its load, its night and its queries alone, and a
profiler and a compiler at idle priority beside part of its hour. Run B had such a compiler beside its first load. The cohort queries
alone in the hour were not run on that commit. The runs "before" are explained in [the journal](full-size.md).

The general queries in run B, each alone. The goals are 500 bytes a row and about two minutes, which `top_codes` misses.

| query | seconds | bytes a row | rounds |
| --- | --- | --- | --- |
| `median_stay` | 5.8 | 44 | 287 |
| `same_day_pairs` | 79 | 292 | 3,621 |
| `prescribing_by_visit` | 132 | 387 | 4,389 |
| `top_codes` | 180 | 413 | 6,669 |

## Cohort queries beside sorts and merges

At full size, on 32 cores of AMD EPYC that ran nothing else, under the open policy. Each figure is one run.
[crates/scheduler/README.md](../crates/scheduler/README.md) has the rules. The outside harness ran the whole busiest hour, ten times as fast, at 4f38f09:

| | median, s | p95, s | worst, s |
| --- | --- | --- | --- |
| the cohort queries alone | 1.84 | **3.57** | 5.48 |
| with the four general queries | 2.48 | **5.07** | 7.53 |

That is 1.42 times, and the goal is 1.5. The price is paid by the sorts: `top_codes` took 243 s in that hour, against 180 s alone in run B.

The other two goals were tried only on a slice of 25 queries in 90 s, at a1bf628, and its answers were not checked. The second
worst of 25 waits is their p95, but a rough one.

| | mean, s | p95, s | the same with nothing beside them | ratio of the p95s | goal |
| --- | --- | --- | --- | --- | --- |
| beside two sorts and a median, at 10 Gbit/s | 2.49 | 4.9 | 1.82, 3.3 | 1.5 | 1.5 |
| beside a night's merge, with a worker killed | 2.77 | 5.8 | 2.02, 3.6 | 1.6 | 2 |

On such a slice of the analysts' queries, from cold caches, the median was 2.1 s, but five of 25 took from 19 to 52 s. Cheap queries pass
expensive ones, and the expensive ones queue behind each other.

## How the other figures were taken

The rest of this page is from 32 cores of AMD EPYC **without AVX-512** that ran nothing else, with 2 workers and 11 GiB a party,
on data from `trefoil synth`. These runs are from before [huge pages were turned off](huge-pages.md).
[bench/results/](../bench/results) has every run, worse ones included, with its commit and command. To repeat them:

    cargo build --release && pip install duckdb matplotlib
    bench/suite /tmp/bench load 60000000 0.15     # 7 minutes, 40 GB of disk; with no step, it lists the steps
    bench/suite /tmp/bench alone
    bench/suite /tmp/bench hour --seconds 210
    target/release/trefoil dev down --dir /tmp/bench/net
    bench/plot                                    # draws this page's plots from bench/results/

## A query alone, against DuckDB and the baseline

![Seconds of each cohort query, on Trefoil and on DuckDB](plots/versus.png)

Trefoil and DuckDB ran in turn, three times. DuckDB had the rows in memory and all cores; each of its turns is the best of three.
The last two columns have as many medications as encounters: 37.5 million of each, 79 million rows in all.

| query | seconds, three runs | DuckDB, s | bytes a row | rounds | many medications: median s | bytes a row |
| --- | --- | --- | --- | --- | --- | --- |
| `feasibility` | 0.78, 0.65, 0.65 | 0.100 | 4.4 | 82 | 0.71 | 4.4 |
| `recurrence` | 0.84, 0.85, 0.82 | 0.057 | 6.5 | 91 | 0.89 | 6.4 |
| `readmission` | 1.27, 1.16, 1.20 | 0.107 | 9.2 | 118 | 1.41 | 9.1 |
| `prevalence_by_year` | 1.40, 1.18, 1.21 | 0.051 | 9.9 | 91 | 1.31 | 9.8 |
| `drug_after_diagnosis` | 1.41, 1.30, 1.31 | 0.057 | 8.2 | 154 | 1.30 | 7.8 |
| `late_adverse_event` | 1.49, 1.46, 1.34 | 0.063 | 11.6 | 136 | 1.48 | 11.5 |
| `new_users` | 1.70, 1.60, 1.60 | 0.066 | 14.4 | 95 | 1.79 | 14.3 |
| `comorbidity` | 2.13, 2.49, 1.86 | 0.103 | 14.2 | 163 | 2.22 | 14.0 |
| `cost_by_exposure` | 3.48, 3.23, 2.57 | 0.063 | 17.9 | 243 | 3.19 | 17.7 |
| geometric mean of the medians | **1.37** | 0.071 | **9.9** | **123** | 1.45 | 9.7 |

That is 19 times DuckDB, and 20 times with many medications. The goals are 15 times and 8 bytes a row: both are missed.
The first load took 418 s, and 412 s with many medications.

[The baseline](baseline.md), 4e32fa3, sorts for every join. It ran in turn with this version and DuckDB, on
`drug_after_diagnosis` at 4 million encounters. By medians, this version is 64 times as fast.

| | seconds | GB from each party | rounds |
| --- | --- | --- | --- |
| `baseline` | 52.3, 50.1, 50.0 | 23.5 | 4,879 |
| this version | 0.79, 0.77, 0.78 | 0.053 | 134 |
| DuckDB on plaintext | 0.015, 0.016, 0.015 | | |
| CryptDough, **measured elsewhere**: 1 million encounters, 18 cores, no delay, no tamper detection | 40 | 16 | |

## The busiest hour

![The distribution of waits in each run](plots/waits.png)

Queries arrive at random times, in the workload's mix. The real busiest hour has 100; ten times as fast is 1,000 an hour.
**Each row is one short slice of an hour, so its p95 is only the second or third worst wait.**

| | queries, over seconds | median, s | p95, s | worst, s | peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 1,000 an hour | 58, 210 | 1.7 | **4.3** | 5.8 | 43,670 |
| the same, while a night is merged and a worker is killed | 42, 150 | 2.5 | **5.2** | 5.4 | 50,625 |
| the same, with as many medications as encounters | 42, 150 | 1.5 | **4.8** | 5.2 | 46,666 |
| the same, at 1 Gbit/s and 20 ms each way | 20, 72 | 49 | **70** | 74 | 41,142 |
| 2,000 an hour | 44, 80 | 5.6 | 13.5 | 16.0 | 42,492 |
| 3,000 an hour | 42, 50 | 4.7 | 10.2 | 11.1 | 42,178 |

- **The goal of 2.2 s is missed even with no queue.** Seven queries in a hundred are `cost_by_exposure`, which takes 3.2 s alone.
- **The p95 doubles between 1,000 and 2,000 queries an hour**; a straight line between the two puts it near 1,500. The slice at 3,000
  happened to hold no `cost_by_exposure`, and ended before its queue had cleared. It does not show that this rate can be kept up.
- **The night** began 5 s into its slice, and the worker was killed at 50 s and started again 2 s later. No query failed. Behind the
  queries and with the kill, the night took 180 s. Its memory was over the goal of 48 GB. That run is from before a merge was charged for the whole chunks that it reads.
- **At 1 Gbit/s the link is the limit.** A query alone takes 7.9 s (geometric mean of one run each, just after a restart; from 3.9 to 19.1 s).
  The mix sends 0.74 GB a query, so the link carries about 600 an hour at most. At 1,000 the queue grows without end, and 70 s is only where it stood.
  At the real rate of 100 an hour the median would be 7.3 s and the p95 19 s. Those two are **derived, not measured**: the times alone, put through one first-come queue.

## A hundred random cohort queries

![Each random query's bytes and seconds, before and after](plots/random_queries.png)

These are seeds 0 to 99 of `judge workload`. The generator is made to find bugs, so its queries are odder than a researcher's.
"Before" is 96de869. Gates and rounds are **counted** from the plans at 75 million rows; proofs add about 2% to the bytes. Eight queries
cost under 0.05 gates a row, and are left out. Means are geometric.

| before, after | bytes a row, mean | the most | rounds, mean |
| --- | --- | --- | --- |
| all 92 | 165, **88** | 21,285, **6,904** | 731, **690** |
| the 57 of under 1,500 rounds | 32, **19** | 2,364, **2,362** | 162, **154** |
| the 35 of more, as a sort takes | 2,407, **1,057** | 21,285, **6,904** | 8,495, **7,921** |

**The nine are far cheaper than these.** Only 36 of the 92 send at most 32 bytes a row (32 did before). One query, seed 17, became three times as expensive.

Only 18 were timed, once each, at 1 million encounters: the first of the cheaper ones by name, until a fault in our script (since repaired) ended the run.
The two versions and DuckDB ran in turn, and agreed. The mean was 0.58 s before and 0.53 s after: 46 and 42 times DuckDB.
At that size the wait is mostly rounds, so it says little about full size.

## Sorting

![Seconds and bytes against ORQ](plots/orq.png)

On 18 cores with no delay, and with tamper detection on. **ORQ's figures were measured elsewhere**, on 18 cores of a like machine and without
tamper detection; we did not run it. The goal is a fifth of its time and of its bytes, and all six meet it. Our sort is `COUNT(DISTINCT k)` of random keys.

| work | seconds | ORQ | GB from each party | ORQ |
| --- | --- | --- | --- | --- |
| sort of 2^22 64-bit keys | 6.5, 5.1, 5.2 | 42 | 1.90 | 16.9 |
| sort of 2^24 64-bit keys | 21.8 | 199 | 7.01 | 74.4 |
| TPC-H Q1, scale 0.1 | 0.4 | 61 | 0.13 | 10.1 |
| TPC-H Q3, scale 0.1 | 4.1 | 33 | 0.71 | 12.3 |
| TPC-H Q21, scale 0.1 | 7.9 | 143 | 2.15 | 55.8 |
| TPC-H Q13, scale 1 | 4.9 | 93 | 1.39 | 39.8 |

[Both sorts](../docs/sql.md) of 2^22 keys, on 32 cores at 5 ms each way, one run each:

| sort | seconds | at 1 Gbit/s | GB from each party | rounds |
| --- | --- | --- | --- | --- |
| shuffle | 11.5 | 24.2 | 1.90 | 1,569 |
| merging network | 17.9 | 76.9 | 9.45 | 2,370 |

An earlier version, on a busy machine, took 66 s and 174 s for 2^20 keys at 100 Mbit/s.
All 22 [TPC-H queries](../bench/tpch/README.md) equal DuckDB's answers at scale factor 1.

## What was not run

- A whole hour, or any slice of it twice. The real rate on the slow link.
- The random queries at full size, and 82 of the 100 at any size.
- The baseline at full size, or on the other eight queries. ORQ and CryptDough.
- TPC-H at scale factor 1 in one run: it was run in three parts.

Elsewhere: [waits under faults on separate machines](fault-runs.md); [more workers and more rows](../docs/performance.md); [kills during the load](full-size.md).

## Whole queries, counted

AND gates for each stored row, and rounds, of a whole query on Tidewater at 75 million rows, counted at `4a509527` under the open policy. Each party sends one bit for each
gate, and a round is one flight between parties. To count any query:
`cargo run --release -p trefoil-plan --example costs -- FILE`.

| a count, with | gates a row | rounds |
| --- | --- | --- |
| `dx_group = 3` | 6 | 37 |
| a range of dates | 14 | 41 |
| `LIKE 'E04%'`; `LIKE '%04%'` | 13; 74 | 38; 41 |
| a list of 1,000 random drug codes | 19 | 35 |
| `EXTRACT(MONTH ...)` (a year is stored) | 85 | 48 |
| `GROUP BY` 5 values; 530 values | 8; 95 | 36; 95 |
| `GROUP BY` bands from a public table | 19 | 39 |
| `SUM(charge)` in 5 groups | 71 | 97 |
| `STDDEV` | 173 | 578 |
| a median in 18 groups | 338 | 278 |
| `DISTINCT patient_id` | 11 | 39 |
| `patient_id IN (...)`; `EXCEPT` | 15; 22 | 73 |
| a window of days after an index date | 51 | 117 |
| `EXISTS` within 0 to 30 days; within 7 to 90 | 40; 82 | 79; 126 |
| a correlated `COUNT` over the past year | 128 | 154 |
| `ROW_NUMBER() = 1`; `LAG`, by patient and date | 22; 37 | 74; 80 |
| a column of the last encounter before each fill | 324 | 248 |
| **a join on another key** (`encounter_id`) | 2,800 | 4,000 |
| **`GROUP BY` a wide key** (`dx_code`) | 2,800 | 5,800 |

## The two sorts, counted

Narrow domains pay: a `CHECK` that lists a column's values turns 56 bits into 9. Counted at 60 million encounters,
for each of the 75 million stored rows, under the open policy at `4bc605d2`, before [the latest fixes](#what-the-fixes-cost):

| gates a row | as planned | by the network alone |
| --- | --- | --- |
| the ten highest charges | 220 | 850 |
| a median for each hospital | 340 | 340 |
| charges above their hospital's mean | 1,900 | 1,900 |
| `COUNT(*)` of a join on hospital and date | 2,200 | 8,300 |
| sums over a join on `encounter_id` (40 bits) | 3,000 | 17,000 |
| `GROUP BY dx_code` (56 bits), with a maximum, top 20 | 3,200 | 23,000 |
| a join on `encounter_id`, grouped by columns of both sides | 10,000 | 33,000 |

## Each client through the proxy

Seconds, with connecting, by `bench/clients.py`: a table of 100,000 rows, no delay, the `quick` profile, and all nodes on three cores of a busy machine.

| client | a count | all rows, 4 columns |
| --- | --- | --- |
| `trefoil query` | 0.10 | 1.2 |
| psql | 0.10 | 1.0 |
| pandas, psycopg | 0.12 | 1.4 |
| pandas, psycopg2 | 0.10 | 1.4 |
| asyncpg | 0.10 | 1.4 |
| polars, ADBC | 0.14 | 1.4 |
| polars, ConnectorX | 0.09 | 1.2 |
| ibis | 0.16 | 1.4 |
| ODBC | 0.09 | 1.3 |
| R | 0.09 | 1.5 |
| JDBC, in a new JVM | 0.38 | 1.5 |

## Saved tables, counted

Counted by `costs --guarded` for 75 million rows, on a new-user cohort with 12 covariates and N = 262,144. [The journal](saved-cohorts.md) has the queries.

| | million gates, with the SQL in place | stored | rounds, stored |
| --- | --- | --- | --- |
| making the table | | 109,000 | 411 |
| the size of each arm | 11,400 | 3 | 40 |
| incidence | 38,700 | 23 | 106 |
| Table 1 | 73,500 | 520 | 551 |
| Kaplan-Meier at two days, in SQL | 61,000 | 450 | 944 |

## The busiest hour at 0.1.0

100 arrivals of the 30 queries in `workload/analysts`, which the planner has been worked on with, within 360 s, at full size. Every answer was checked against plaintext.
It is one run each, with the same arrivals, on 32 cores without AVX-512. The machine is busy for most of it, so other arrivals can double the tail.

| | 0.1.0 | `4d2e4155` | goal |
| --- | --- | --- | --- |
| wait: median; 95th percentile; worst | 2.6; 199; 270 s | 3.1; 32; 48 s | a 95th percentile of 10 s |
