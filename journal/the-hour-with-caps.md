# The hour with caps, stored moves and the lane

**The goal is a p95 of 10 s, and it is missed by far.** The median has fallen, but the tail has not: the hour asks for more work than the machine can do.

## What was run

The commit is f2162d91. It has caps, stored moves, the faster pass, and the first step of [the lane](the-lane.md). It lacks the timeline of patients, the rules for duplicates and two orders, which together take about 6% off this set.
The queries are `workload/held-out-6`, which nobody had read, on 60 million encounters of `workload/generate.sql`, with seed 7202. All three parties shared 32 virtual cores of EPYC without AVX-512, and 128 GB, with 5 ms each way and two workers each.
Every answer that came was right by DuckDB. A query was given up after 300 s, and a run after 600 s. **No earlier commit ran this set at this size**, so the 232 s of 2fc72f49 is of other queries on another machine.

| | median | p90 | p95 | unanswered | core-seconds, with DuckDB's | scratch of all three |
| --- | --- | --- | --- | --- | --- | --- |
| the hour | 3.3 s | 72 s | 243 s | 5 | 17,700 | not measured |
| with other arrivals | 3.4 s | 68 s | over 300 s | 6 | 17,700 | 23 GB |

The load took 690 s, and a night 447 s, in which each party sent 2,512 bytes a row. The disk grew by 54 GB at its peak, with the hospitals' files. The machine held up to 104 GB.

**A later run had all of that stage's engine**, with the timeline of patients and the orders by hospital and diagnosis group. It used the same queries, seed and kind of machine, and gave a query up after 420 s.
Its median was 5.5 s by the acceptance check, and 3.2 s by the client's own clock. Its p95 was 209 s, two queries had no answer, and the other 98 were right. It took 23,900 core-seconds.
The load took 866 s, and the night 596 s and 2,834 bytes a row. The disk grew by 61,995 MiB, which passes the limit of 60 GB.

## Each query alone

This run ended after 47 of the 60.

| | wait, s | bytes a row | flights |
| --- | --- | --- | --- |
| `follow_up_after_heart_failure_discharge`, asked twice | 138 | 930 | 4,396 |
| `dbplyr_copd_by_setting`, twice | 55 | 468 | 1,781 |
| `encounters_after_death` | 43 | 302 | 1,835 |
| `sas_pediatric_asthma_ed`, twice | 41 | 291 | 1,424 |
| `prescription_linkage_quality` | 38 | 284 | 423 |
| `cost_concentration_by_decile` | 34 | 305 | 2,001 |
| `sas_admission_charges_by_race` | 23 | 156 | 929 |
| `code_list_counts`, the slowest for its bytes | 8.6 | 29 | 960 |

## What follows

- **The wait is now in proportion to the bytes**: about 0.13 s for each byte a row, or 2.3 ns of a core for each bit of each party. The query of 258 bytes that took 120 s has no counterpart here.
- **No order can give 10 s.** The sixth slowest takes at least 41 s alone, and 10 s would need about 75 bytes a row.
- **The lane cannot help this set.** Eleven queries in the hour cost over 2,000 gates a row, and together ask for about 650 s of the whole machine. They queue behind each other, so the p95 is the end of that queue.
- So the next gain has to come from these plans. By `costs --obstacles`, four queries that match rows by a range which does not follow the indexed date are 275 of the mean of 503. Rows of a patient that are matched or grouped by a column with many values are 57. The 48 queries that sort nothing are 144.

## A scaled hour misleads

We first ran `held-out-5` on 15 million encounters, with 6,000 MiB a party, in 90 s. Its weights add up to 370, and all were asked, so the machine was far over its limit. Three runs of each, in turn:

| | median, s | core-seconds | load; night, s |
| --- | --- | --- | --- |
| 2fc72f49 | 70, 69, 78 | 7,900, 7,700, 7,990 | 214; 157 |
| 48f3a9b1 | 68, 79, 84 | 7,900, 8,470, 8,140 | 189; 134 |

The p95 passed the limit of 150 s in all six. So one structure and one search gained no time, and may have cost 3%.
