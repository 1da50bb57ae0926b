# Where the time goes

**On unseen queries the hour's p95 is 27 and 32 s for two sets of arrivals, and the goal of 10 is missed.** The release takes 483 s on the first of them.
The hour's work now fits in its six minutes, and hardly anything queues. The tail is 16 requests that send two thirds of the bits, and share the cores with each other.

## The table

This is the engine of cfddd3a2, on `workload/held-out-9` at 75 million rows. Every figure is measured, **in one run**, unless it says otherwise.

| | the first load | a night | the hour |
| --- | --- | --- | --- |
| **took** | **500 s** | **206 s** | **p95 27 s**, median 2.7 s, worst 115 s |
| the goal | no slower than the release | 170 s | p95 10 s, median 1.5 s, worst 180 s |
| **the limit** | 93 s | 40 s | p95 4.7 s, median 0.6 s |
| sent by all three parties, Gbit | 6,599 | 2,842 | 4,771 in 355 s |
| ns of a core for a bit (the limit is 0.45) | 2.09 | 1.93 | 1.70 |
| its jobs, s | checks until 27; 32 to 160; 161 to 499 | checks until 2; 6 to 149; 150 to 205 | |
| half, 90% and the last of the requests had ended, s | 500, 500, 500 | 206, 206, 206 | 171, 311, 355 |
| each worker had sent half, and 90%, of its bits, s | 265 to 266; 448 to 454 | 109 to 112; 191 | 173; 303 |
| up to the 90%: computing | 75% | 71% | 66% |
| sending (TCP and TLS) | 10% | 10% | 10% |
| working on files (the kernel, hashes and layout) | 2% | 3% | 1% |
| waiting for the disk | 0% | 1% | 0% |
| idle otherwise | 13% | 15% | 23% |
| written to the disk, GB | 28 | 22 | under 1 |
| the disk's peak, GB | 25.7 | **47.0** | 26.6 |
| of which timelines, scratch and uploads | 20.2, 0.2, 5.3 | 41.1, 0.6, 5.3 | 21.2, 0, 5.3 |
| the machine's most memory, with the harness's, GB | 69 | 56 | **107** |

The busy time is divided by the profile of each whole run.

## Three engines on the same data and queries

| | the release, 2fc72f49 | 93b05b7f | cfddd3a2 | with other arrivals | under faults |
| --- | --- | --- | --- | --- | --- |
| the wait by `accept`, s: median | 5.6 | 3.0 | 2.7 | 2.8 | 2.9 |
| p90 | 120 | 23 | 19 | 20 | 23 |
| **p95** | **483** | **33** | **27** | **32** | **35** |
| worst | no answer | 269 | 115 | 52 | 141 |
| at the client: median, p95 | 4.0, 483 | 1.9, 32 | 1.7, 27 | 1.9, 31 | 1.8, 34 |
| right answers, of 100 | 99 | 100 | 100 | 100 | 100 |
| Gbit | over 9,700 | 5,358 | 4,771 | 4,774 | |
| ns a bit | 2.62 | 1.69 | 1.70 | 1.70 | |
| busy, core-seconds | over 25,368 | 9,077 | 8,115 | 8,118 | 8,580 |
| the hour's disk peak, GB | 62.9 | 29.1 | 26.6 | 26.6 | 26.6 |
| the machine's most memory, GB | 96 | 99 | 107 | 100 | 104 |
| the first load, s | 691 | 489 | 500 | | |
| a night, s | not run | 212 | 206 | | |

All but the fourth column have the arrivals of seed 9401, and that has those of 9402. The last three ran on one loaded network.

- **The release** refused nothing, but one request was still open when the run was stopped at 954 s, and counts as a wait without end. Its p95 would be the same if that had ended. Its expensive queries queued for up to 579 s, and it wrote 395 GB.
- **The faults** are those of `accept peak`: a worker pauses for 60 s, a worker is dead for 30, and then party 0's coordinator for 2. No call failed or had to be repeated. The p95 was **1.26 times** the calm one, and the goal is 1.5.
- **From 93b05b7f to cfddd3a2** the bits fell by 11%, nearly all in three queries, and a bit costs the same. The worst wait fell from 269 to 115 s. That query sends a third less, and [the order of queries](who-goes-first.md) changed too, so this run does not part the two gains.
  **The p95's fall from 33 to 27 s is no larger than what other arrivals change**, so one run does not prove it.
- **This set is lighter than `held-out-8`,** whose p95 was 79 and 92 s [on much the same engine](#earlier-runs) as 93b05b7f. Its hour has 5,358 Gbit where that had 8,333. So most of the way from those figures to today's is the set, and no gain.

## What was run

Each engine loaded 60 million encounters (75 million rows, seed 9401) with its own `workload/schema.sql`, under the guarded policy, with 5 ms each way and two workers a party.
All three parties shared 32 virtual cores of Zen 3 (EPYC, family 25, model 1), with 128 GB, and 79 GB of free ext4. They have AVX2, VAES and VPCLMULQDQ, and no AVX-512.
The hour is 100 requests for the 60 queries of `workload/held-out-9`, which arrive at random within 360 s. A model that had no part in the engine wrote them, and nothing was tuned on them. `accept` compared every answer with DuckDB's.

**Nothing at full size was alternated or repeated three times.** Two loads fit neither the disk nor the time. So each engine ran once, on a fresh machine of the same kind, with the same data, queries and arrivals.
Only [a small run](#old-and-new-in-turn-at-a-small-size) was alternated.

- The release's night did not fit the time, so its 43,000 rows went into the load. The host took 13% of the cores' time during that load, and none during its hour.
- The network was started afresh before each night and hour, so the workers' caches began empty.
- `accept` was made to compute each right answer once, and not three times. It does that before the hour begins.
- `bench/where` took the figures. It reads `/proc` and the workers' metrics every second, samples all cores 19 times a second with `perf`, and notes each query's progress line. That costs 1% of the processor time, and 0.1 s of each wait by `accept`.

**How the limit is counted.** [A core needs 0.45 ns](processor-time.md) for each bit that a party sends, and there are 32. A query alone also needs 5 ms for each flight, and its limit is the greater of the two.
That takes the plans as they are, and leaves out moves, the disk and all queueing, so it is too low.

## The busy time

These are percent, of cfddd3a2 but for the last column.

| | load | night | hour | ps a bit in the hour | limit | the release's hour |
| --- | --- | --- | --- | --- | --- | --- |
| moves of rows | **21.6** | **28.0** | 12.8 | 218 | not counted | **20.6** |
| other kernels on planes, such as XORs and zips | 11.1 | 13.6 | **13.7** | 233 | 80 | 11.0 |
| the proof's first round | 10.2 | 5.5 | 11.0 | 187 | 90 | 7.8 |
| its second round | 12.7 | 8.2 | 12.3 | 209 | 80 | 7.8 |
| its folds, and the rest of it | 2.8 | 1.9 | 2.7 | 46 | 50 | 2.2 |
| gates and masks | 4.9 | 3.6 | 4.8 | 82 | 45 | 4.2 |
| following the tape | 0.9 | 1.4 | 2.7 | 46 | 0 | 1.7 |
| `memmove` and `memset` | 5.7 | 6.9 | 4.9 | 83 | 10 | 7.7 |
| TLS | 3.4 | 3.6 | 3.6 | 61 | 40 | 4.4 |
| hashes, and the layout of checkpoints | 0.5 | 1.1 | 0.5 | 9 | 5 | 3.6 |
| allocating | 2.2 | 2.8 | 3.6 | 61 | | 3.0 |
| the rest of the workers | 2.7 | 3.3 | 4.1 | 70 | | 3.8 |
| the kernel: TCP | 8.5 | 8.6 | 8.8 | 150 | 50 for all of it | 6.6 |
| the kernel: files | 1.8 | 2.2 | 0.7 | 12 | | 4.9 |
| the kernel: futexes and scheduling | 3.3 | 4.3 | 5.6 | 95 | | 3.9 |
| the kernel: page faults | 2.5 | 0.5 | 2.9 | 49 | | 2.1 |
| the kernel: the rest | 1.4 | 1.7 | 2.5 | 43 | | 2.2 |
| coordinators, planners, clients and the harness | 3.9 | 2.9 | 2.9 | 49 | | 2.4 |

The hour's largest symbols are `grid::extend` for the first round (7.8%) and for the second (5.6), `lines::xor` (4.7), `SecondRound::add_rows` (4.7) and `memmove` (3.7).

## A query's phases

These are seconds at the client, in the hour of seed 9401.

| | median | p90 | p95 | slowest | sum |
| --- | --- | --- | --- | --- | --- |
| the client's start | 0.01 | 0.03 | 0.03 | 0.05 | 2 |
| admission and planning | 0.21 | 0.72 | 1.1 | 5.7 | 41 |
| waiting for the workers, or for the lane | 0 | 0 | 0 | 0 | 0 |
| waiting for room | 0 | 0 | 0 | 1.2 | 2 |
| running | 1.6 | 17 | **25** | 110 | 602 |
| delivery | 0.01 | 0.01 | 0.02 | 0.02 | 1 |
| **the whole wait** | 1.7 | 18 | 27 | 115 | |
| as `accept` saw it | 2.7 | 19 | 27 | 115 | |

`accept`'s own fork took 0.5 s at the median, so about a third of the median that it reports is outside Trefoil.

## Why the last were last

**They had more work, and shared the cores.** No worker was slower: the six were within 1% in processor time and in bits. These are all the queries that waited over 10 s in the first hour.

| | Gbit | flights | waits, s | with other arrivals | Gbit at 93b05b7f | in the release |
| --- | --- | --- | --- | --- | --- | --- |
| `dbplyr_telehealth_share_by_race` | 613 | 400 | 115 | 51 | 925 | 952 |
| `drugs_prescribed_for_pneumonia` | 354 | 652 | 31 | 31 | 359 | 462 |
| `dbplyr_top_code_categories` | 283 | 1,577 | 27 | 45 | 288 | 672 |
| `ed_return_within_three_days` | 266 | 1,108 | 56 | 32 | 268 | 728 |
| `dq_encounters_after_death` | 205 | 1,025 | 24 | 47 | 205 | 559 |
| `pediatric_asthma_ed_by_site` | 193 | 381 | 30, 17, 26 | 35, 30, 22 | 260 | 921 |
| `dq_medication_encounter_links` | 171 | 287 | 35 | 20 | 216 | 557 |
| `follow_up_after_discharge` | 168 | 259 | 18 | 26 | 168 | 190 |
| `readmission_30_day_by_hospital` | 146 | 944 | 15, 26 | 13, 20 | 146 | 232 |
| `dq_possible_duplicate_encounters` | 105 | 216 | 13 | 8.8 | 105 | 636 |
| `top_inpatient_diagnoses_per_hospital` | 72 | 398 | 19 | 16 | 73 | 402 |
| `investigators_with_most_candidates` | 50 | 727 | 17, 12 | 11, 11 | 50 | 99 |

## What follows

- **No order of the queries gives 10 s.** At 1.70 ns a bit, the whole machine needs 10 s for 190 Gbit, and eight requests are larger. That is on paper, since the queries did not run alone. The p95 needs fewer bits in those, or a cheaper bit.
- **The hour fits.** It is 254 s of the whole machine. Half of the idle time passed while no query was open, and none while a query waited for the lane.
- **A bit is 3.8 times its limit, in many parts.** Planes and moves are 27%, the proof 26%, and TCP, TLS, copies and wake-ups 23%. Halving any one class gains under a tenth.
- **The median is flights and planning as much as bits.** A cheap query that meets no other takes 0.7 to 1.1 s, and keeps the machine about 60% busy.
- **Memory has little slack.** The machine held 107 GB at the peak, and stalled on memory for 1% of that hour. 93b05b7f held 99 and did not stall.
- **Workers are suspected without a fault:** 7 times in the load, once in the night, never in the first hour and 7 times in the second. No answer was lost by it.
- **The night misses 170 s by its bits,** and not by the disk. Its 5,493 core-seconds alone are 172 s of this machine, and the cores are half idle in its first 30 s. The goal was set for the release's schema, and this one has three more orders and a stored timeline of stays.

## The other ways in

These are of 93b05b7f, one after the other on the network of its hour, with nothing else running. After the updates and after the withdrawal, sums over all three tables and two unseen queries agreed with DuckDB. So did every answer below.

| | measured | goal | its limit |
| --- | --- | --- | --- |
| a plain night of 42,999 rows | 212 s; 2,843 Gbit | 170 s | 40 s |
| a night of 42,965 updates, in all three tables | **288 s, or 1.36 times that**; 3,766 Gbit | 1.3 times | 53 s |
| one patient's withdrawal, with `--wait` | **418 s**; about 5,700 Gbit | | 80 s |
| an extract of 1% of the patients | 23.5 s | | |
| a follow-up on it: the median; the worst | **0.73 s**; 6.7 s | 1.5 s | |
| a query through the proxy and `psql`, beyond the CLI | 0.02 to 0.06 s | | |
| one party's backup of 8.9 GB; the same again | 8.2 s; 1.9 s | | `cp` and `sync` of it took 20 s |

- **Updates miss their goal by their bits,** which are 1.32 times a plain night's. Their first job sends 125 GB a party, where the plain night's sends 87. Each update changed a stored row, and those of `encounters` changed the date too. The disk's peak was 47.9 GB.
- **A withdrawal is the worst gap.** It sorts everything again, by design, so its largest job is the very one of the first load: 184 GB a party, in 334 s. Its disk's peak was 47.8 GB. We did not time how long other queries wait meanwhile.
- **The extract** held the 713,782 rows of 48,197 patients, with a `max_rows` of 800,000. The 23.5 s include one count on it. The cohort's own query takes 0.3 s.
  The loopback device carried 459 Gbit meanwhile, which would be 2,040 bits for each party and stored row. That is only an upper bound on the gates, whose goal is 1,500, since the device counts everything on the machine. `--stats` covered only the script's last query.
- **The follow-ups** were 36 of the 60 unseen queries, evenly spread over their costs. They took 51 s together, and sent 137 Gbit where they send 2,718 on the whole network, so a twentieth in all.
  Fifteen of the 36 sent more than a twentieth, and the worst sent 31%. Two answers were wholly suppressed, so they checked nothing. No model was fitted.
- **The proxy** ran four cheap queries, in turn with the CLI and three times each. The figure is the difference of the medians, and includes the start of `psql`.
- **The backup** went to a folder on the same disk, and probably read from the page cache.

A restore, the console, and the hour beside a night were not timed.

## Old and new in turn, at a small size

This is the only comparison that was alternated. The release and 93b05b7f each had a network of 2 million encounters, with their own schemas, on one machine.
They took turns three times at a dozen queries of `held-out-9`, which were evenly spread over its costs and ran alone. All 72 answers were right.

| | 2fc72f49 | 93b05b7f |
| --- | --- | --- |
| the dozen's waits together, s | 22.4, 23.8, 24.2 | 18.3, 19.8, 19.8 |
| their geometric mean, s | 1.17, 1.29, 1.31 | 1.10, 1.23, 1.23 |
| the slowest, s | 8.8, 9.1, 9.2 | 5.5, 5.7, 5.8 |
| bytes a row, as the mean by weight | 75.2 | 46.5 |
| ns a bit | 1.40, 1.50, 1.58 | 1.56, 1.67, 1.71 |
| the load; a night, s (once) | 34.6; 25.9 | 33.5; 22.4 |

**At this size only the two most expensive queries gain much.** The other ten are within about a tenth, since flights set their waits. The ranges of the geometric mean overlap, so it shows no gain. A bit costs more in the new engine here, where it sends fewer.
The second and third turns began on a restarted network, whose first query took 0.9 s longer in both versions.

## Earlier runs

Each is one run at the same size, with the same settings and on the same kind of machine. **The sets differ, so these columns do not say what any change gained in the hour.** The full tables of the first two are in this file as of 93b05b7f.

| | f97a855a | 5595c367 | a1ea078e |
| --- | --- | --- | --- |
| what was new | | the splice, cheaper joins | the fix of [X4560](bugs/X4560-stored-stages-keep-their-checkpoints.md) |
| queries; seed | `held-out-6`; 7202 | `held-out-8`; 8301 | `held-out-8`; 8302 |
| the first load; a night, s | 873; 578 | 498; 195 | 501; 217 |
| the hour at the client: median, p90, **p95**, worst, s | 3.9, 64, **290**, over 420 | 3.2, 32, **79**, 354 | 4.1, 58, **91**, 370 |
| the same by `accept` | median 6.5 | 3.9, 33, 79, 355 | 5.0, 59, 92, 371 |
| answers | 98 right, 2 not given | all right | all right |
| the hour's Gbit; ns a bit | about 11,700; 2.01 | 8,333; 1.56 | not noted; 1.63 |
| the disk's peak in the load, night and hour, GB | 42.2, 65.6, 47.2 | 55.7, 50.5, 34.4 | 26.5, 46.8, 34.4 |
| written in the load and the night, GB | 437, 280 | 97, 21 | not noted |
| the queries alone: median, p95, s (without several of the slowest) | 2.6, 35 | 2.4, 17 | not run |

**f97a855a.** The hour asked for twice the work that fits in six minutes, and ten requests were two thirds of it. The p95 was the end of the queue for the lane. Only 5% of the cores' time was idle, so no scheduler could gain much.
A bit cost 4.5 times its limit: moves and planes were a third, the proof 22%, and TCP, TLS, copies and wake-ups a quarter. No symbol had over 7%. Alone, a scan cost 1.6 ns a bit and a large sort 2.1.
The load and the night spent a sixth of the machine's time waiting for the disk. Cheap queries took 1.7 times as long in the hour as alone. A query that was cut off left 18 GB of scratch, which was still there 270 s after a restart.

**5595c367.** The disk held up little, but the hour was still 407 s of the whole machine. Its five largest requests sent 48% of the bits, and the largest took 354 s where it took 58 alone.
Half of the idle time passed while queries waited for the lane, and for 46 s the machine was under half busy with two of them waiting. Planning took 4.3 s at the p95.

## Wrong guesses

- An early profile left a third of the cores idle, and we expected to find waiting in the hour. At f97a855a that held only for small queries alone.
- We suspected the client's start for the gap between `accept`'s waits and the client's. It is `accept`'s fork, which it makes for each query while it holds 6 or 7 GB for DuckDB. That takes 0.3 s on an idle machine, and up to 4 s on a busy one.
- We expected page faults to matter. They are 1 to 3% of the hour, though a fifth of a few queries alone.
