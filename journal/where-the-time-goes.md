# Where the time goes

| on the unseen `held-out-9` | the release, 2fc72f49 | 93b05b7f |
| --- | --- | --- |
| the hour by `accept`: median, p90, **p95**, worst, s | 5.6, 120, **483**, no answer | 3.0, 23, **33**, 269 |
| the hour's Gbit; ns a bit | over 9,700; 2.62 | 5,358; 1.69 |
| the first load; a night, s | 691; not run | 489; 212 |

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

## The other ways in

These are of 93b05b7f, one after the other on the network of its hour, with nothing else running. After the updates and after the withdrawal, sums over all three tables and two unseen queries agreed with DuckDB. So did every answer below.

| | measured | goal | its limit |
| --- | --- | --- | --- |
| a plain night of 42,999 rows | 212 s; 2,843 Gbit | 170 s | 40 s |
| a night of 42,965 updates, in all three tables | **288 s, or 1.36 times that**; 3,766 Gbit | 1.3 times | 53 s |
| one patient's withdrawal, with `--wait` | **418 s**; about 5,700 Gbit | | 80 s |
| an extract of 1% of the patients | 23.5 s | | |
| a follow-up on it: the median; the worst | **0.73 s**; 6.7 s | 1.5 s | |
| a query through the proxy and `psql`, beyond the CLI | 0.02 to 0.07 s | | |
| one party's backup of 8.9 GB; the same again | 8.2 s; 1.9 s | | `cp` and `sync` of it took 20 s |

- **Updates miss their goal by their bits,** which are 1.32 times a plain night's. Their first job sends 125 GB a party, where the plain night's sends 87. Each update changed a stored row, and those of `encounters` changed the date too. The disk's peak was 47.9 GB.
- **A withdrawal is the worst gap.** It sorts everything again, by design, so its largest job is the very one of the first load: 184 GB a party, in 334 s. Its disk's peak was 47.8 GB. We did not time how long other queries wait meanwhile.
- **The extract** held the 713,782 rows of 48,197 patients, with a `max_rows` of 800,000. The 23.5 s include one count on it. The cohort's own query takes 0.3 s.
  The loopback device carried 459 Gbit meanwhile, which would be 2,040 bits for each party and stored row. That is only an upper bound on the gates, whose goal is 1,500, since the device counts everything on the machine. `--stats` covered only the script's last query.
- **The follow-ups** were 36 of the 60 unseen queries, evenly spread over their costs. They took 51 s together, and sent 137 Gbit where they send 2,718 on the whole network, so a twentieth in all.
  Fifteen of the 36 sent more than a twentieth, and the worst sent 31%. Three answers were wholly suppressed, so they checked nothing. No model was fitted.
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
- We expected page faults to matter. They are 1 to 2% of the hour, though a fifth of a few queries alone.
