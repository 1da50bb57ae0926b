# Where the time goes

**In the hour the machine is busy, and it does not wait.** The queries ask for twice the work that fits in their six minutes, and ten of the hundred are two thirds of that work.
**A night is both busy and held up by the disk.** It writes 280 GB, and a sixth of the machine's time is spent waiting for that.

## What was run

The engine of f97a855a ran `workload/held-out-6` on 60 million encounters (75 million rows, seed 7202), under the guarded policy, with 5 ms each way and two workers a party.
All three parties shared 32 virtual cores of Zen 3 (EPYC, family 25, model 1), with 128 GB and ext4. They have AVX2, VAES and VPCLMULQDQ, and no AVX-512.
The hour is 100 queries that arrive at random within 360 s. DuckDB agreed with all 98 answers that came, and with the 52 of the queries alone.

Each figure is measured, **in one run**, unless it says otherwise. The network was started afresh before the night, the hour and the queries alone, so the workers' caches began empty.
`bench/where` took the figures. It reads `/proc` and the workers' metrics every second, samples all cores 19 times a second with `perf`, and notes each query's progress line. It cost 0.7% of the processor time, and 0.12 s of the median wait as the harness saw it.

## The table

| | the first load | a night | the hour |
| --- | --- | --- | --- |
| **took** | **873 s** | **578 s** | **p95 290 s**, median 3.9 s, two unanswered |
| **the limit** | 124 s | 71 s | p95 8.9 s, median 0.6 s |
| sent by all three parties, Gbit | 8,811 | 5,072 | 9,894 in 655 s, of about 11,700 asked for |
| ns of a core for a bit (the limit is 0.45) | 2.35 | 2.76 | 2.01 |
| its jobs, s | checks until 25; 33 to 344; 345 to 872 | checks until 2; 6 to 81; 81 to 577 | |
| half, 90% and the last of the requests had ended, s | 873, 873, 873 | 578, 578, 578 | 208, 365, after 655 |
| half, 90% and the last of the workers had ended, s | 872, 872, 872 | 577, 577, 577 | all were still working at 655 |
| each worker had sent half, and 90%, of its bits, s | 325 to 328; 814 to 822 | 323 to 324; 541 to 544 | 324 to 328; 580 |
| up to the 90%: computing | 58% | 60% | 80% |
| sending (TCP and TLS) | 8% | 7% | 14% |
| working on files (the kernel, hashes and layout) | 9% | 10% | 1% |
| waiting for the disk | **18%** | **16%** | 0% |
| idle otherwise | 7% | 7% | 5% |
| written to the disk, GB | 437 | 280 | 26, all in the tail |
| the disk's peak, GB | 42.2 | **65.6** | 47.2 |
| of which timelines, scratch and uploads | 17.5, 19.5, 5.2 | 46.6, 13.8, 5.2 | 20.5, 21.4, 5.2 |
| the machine's most memory, with the harness's, GB | 96 | 85 | 101 |

**How the limit is counted.** [A core needs 0.45 ns](processor-time.md) for each bit that a party sends, and there are 32. A query alone also needs 5 ms for each flight, and its limit is the greater of the two.
That takes the plans as they are, and leaves out moves, the disk and all queueing, so it is too low. At that speed the hour would be 165 s of work, where it is now about 735.
The 11,700 Gbit are the 8,577 of the answered queries, and the counted bits of the other two. The shares of busy time are from the profile of each whole run.

**The busy time, in percent.**

| | load | night | hour | ps a bit in the hour | limit |
| --- | --- | --- | --- | --- | --- |
| moves of rows | 12.3 | 18.9 | **18.3** | 368 | not counted |
| other kernels on planes, such as XORs and zips | 14.1 | 11.9 | **14.2** | 285 | 80 |
| the proof's first round | 10.0 | 7.7 | 9.7 | 195 | 90 |
| its second round | 8.7 | 8.1 | 10.0 | 201 | 80 |
| its folds, and the rest of it | 2.1 | 2.2 | 2.7 | 54 | 50 |
| gates and masks | 4.4 | 4.2 | 4.9 | 98 | 45 |
| following the tape | 1.6 | 0.8 | 2.1 | 42 | 0 |
| `memmove` and `memset` | 6.9 | 8.0 | 6.6 | 133 | 10 |
| TLS | 4.4 | 3.8 | 6.1 | 123 | 40 |
| hashes, and the layout of checkpoints | 4.8 | 5.8 | 0.5 | 10 | 5 |
| allocating | 2.8 | 2.8 | 3.0 | 60 | |
| the rest of the workers | 3.2 | 3.5 | 3.2 | 64 | |
| the kernel: TCP | 6.0 | 5.3 | **8.8** | 177 | 50 for all of it |
| the kernel: files | 7.1 | 7.1 | 0.7 | 14 | |
| the kernel: futexes and scheduling | 4.1 | 5.1 | 3.5 | 70 | |
| the kernel: page faults | 2.4 | 0.4 | 0.9 | 18 | |
| the kernel: the rest | 1.8 | 1.8 | 2.2 | 44 | |
| coordinators, planners, clients and the harness | 3.2 | 2.8 | 2.6 | 52 | |

No symbol has over 7%. The hour's first 40 are 25 vector kernels, and these: `memmove` 5.0, `_aesni_ctr32_ghash_6x` 4.8, `_raw_spin_unlock_irqrestore` 2.6, AES for masks 1.8, `_copy_from_iter` 1.6, `memset` 1.6,
`Steer::apply` 1.5, `_copy_to_iter` 1.5, `finish_task_switch` 1.1, `irqentry_exit_to_user_mode` 1.0, `Units::take` 0.9, `mi_wmalloc_small` 0.7, `Reader::share` 0.6, `RandomOrder::numbers` 0.6 and `Pass::destinations` 0.5.
The report cut the kernels' names short, so only their classes are known. That is repaired.

## A query's phases

These are seconds at the client, for the 99 queries that had ended. One of them was given up after 420 s. The hundredth was still open when the run was stopped.

| | median | p90 | p95 | slowest | sum | alone: median, p95 |
| --- | --- | --- | --- | --- | --- | --- |
| the client's start | 0.02 | 0.05 | 0.06 | 0.13 | 3 | 0.01, 0.01 |
| admission and planning | 0.53 | 2.9 | **5.2** | 7.7 | 106 | 0.21, 1.0 |
| waiting for the workers | 0 | 0 | 0 | 11 | 15 | 0 |
| waiting for room | 0 | 0 | 3.5 | 61 | 91 | 0 |
| waiting for the lane | 0 | 0 | **121** | 262 | 1,119 | 0 |
| running | 2.9 | 50 | **75** | 301 | 1,735 | 2.4, 34 |
| delivery | 0.01 | 0.03 | 0.04 | not known | | 0.01 at most |
| **the whole wait** | 3.9 | 64 | 290 | over 420 | | 2.6, 35 |

The column alone is of 52 different queries, and lacks several of the slowest. One delivery was matched with the log of another query's job, so its 68 s are in the sum of running.

**The harness's own share.** It saw a median of 6.5 s, where the client took 3.9. It forks once for each query while it holds 7 GB for DuckDB. A fork takes 0.28 s on an idle machine,
and in the hour 1.4 s at the median, 2.7 at the p95 and 4.1 at worst. It also hears of no other query's end meanwhile, which adds 1.5 s at the p90. That is outside Trefoil, but it falls when the machine is less busy.

## Why the last were last

**More work, and waiting for others with more work.** No worker was slower: the six were within 2% in processor time and 3% in bits. No node failed in the hour.
The machine sends about 16 Gbit/s, or 5,700 Gbit in the six minutes. The expensive queries get what the others leave, one at a time, and the p95 is the end of that queue.
Only 1,071 of the hour's 21,000 core-seconds were idle, and 586 of those while a query waited for the lane or for room. So no scheduler can gain much.

| | Gbit | flights | alone, s | ns a bit | in the hour, s | of which the lane and room |
| --- | --- | --- | --- | --- | --- | --- |
| `follow_up_after_heart_failure_discharge` | about 1,600 | | | | twice unanswered | 257 |
| `dbplyr_copd_by_setting` | 786 | 1,690 | 58 | 2.1 | 342, 317 | 35, 227 |
| `continuity_of_care` | 583 | 1,322 | 29 | 1.4 | 159 | 0 |
| `encounters_after_death` | 543 | 1,811 | | | 76 | 0 |
| `possible_duplicate_encounters` | 539 | 649 | 51 | 2.8 | 400 | 323 |
| `sas_pediatric_asthma_ed` | 526 | 1,334 | | | 290, 192 | 216, 121 |
| `prescription_linkage_quality` | 510 | 423 | 35 | 2.1 | 64 | 0 |
| `sas_admission_charges_by_race` | 291 | 1,038 | | | 53 | 0 |
| `antibiotics_for_respiratory_visits` | 206 | 310 | 15 | 2.0 | 60 | 7 |
| `care_in_last_90_days_of_life` | 196 | 254 | 12 | 1.8 | 17 | 0 |
| `cost_concentration_by_decile` | 131 | 1,594 | 16 | 1.8 | 79 | 4 |
| `code_list_counts` | 51 | 963 | 8.7 | 2.0 | 21, 41 | 0, 4 |

**Alone, by kind.** The kinds are told from the profiles. The time for a bit is that of the whole machine.

| | Gbit | wait, s | ns a bit | machine busy | moves' share |
| --- | --- | --- | --- | --- | --- |
| a cheap scan, `hypertension_two_visit_definition` | 11 | 0.9 | 1.6 | 61% | under 9% |
| a small query with moves, `charges_by_care_setting` | 18 | 1.9 | 2.4 | 70% | 17% |
| a larger one, `frequent_ed_users` | 105 | 6.3 | 1.7 | 86% | 14% |
| a large sort, `dbplyr_copd_by_setting` | 786 | 58 | 2.1 | 91% | 23% |

**The cheap queries are protected, but not fully.** The 58 requests whose query takes up to 2.7 s alone took 1.0 s alone at the median, and 1.9 s in the hour. The median ratio was 1.7, the worst 4.6, and the longest wait 10.1 s.

**In a load and a night there is no tail.** All uploads are acknowledged together, when the second job ends, and the workers keep in step. That job is 86% of a night, with 13,233 tasks and 178 GB from each party.
The disk stalls all of them together: from 52 to 71 s of the night the machine was 7% busy and 90% waiting for it, and from 241 to 281 s about half. Workers were suspected 10 times in the load and 7 times in the night. Each wasted about 0.5 GB a party on attempts that were dropped.

## What follows

- **Give the hour less to do.** At today's speed a query of 140 Gbit, or 620 gates a row, takes about 10 s alone, and 13 of the hundred are well over that. Without the ten largest, the rest would keep the machine two thirds busy.
- **A bit is 4.5 times its limit, in many parts.** Moves and planes are a third, the proof 22%, and TCP, TLS, copies and wake-ups a quarter. Halving any one class gains under a tenth.
- **Flights and planning are the next limits.** `code_list_counts` leaves 62% of the machine idle when alone, and its 963 flights are 4.8 s. Planning takes about three times as long under load, and would use half of the goal.
- **A night of 300 s needs fewer writes as well as less work.** Its 14,000 core-seconds are 438 s of this machine. The load and the night both wrote 0.5 GB/s on average. We did not measure the disk's own limit, but at that rate 300 s allow 150 GB.
- A query that was cut off left 18 GB of scratch, which a restarted network had not yet deleted after 270 s.

## Wrong guesses

- An earlier profile left a third of the cores idle, and we expected to find waiting. That holds only for small queries alone.
- We suspected the client's start for the gap between the harness's waits and the client's. It is the harness's fork.
- We expected page faults to matter. They are under 1% of the hour, though a fifth of a few queries alone.

## After the splice and the cheaper joins

The engine of 5595c367 ran the unseen queries of `workload/held-out-8` on 60 million encounters (seed 8301), with the same settings and the same kind of machine: 32 virtual cores of Zen 3 (EPYC, family 25, model 1).
**This is one run, on other queries than the first table, with no old commit beside it.** So the two tables do not say what any change gained in the hour. It lacks the fix of [X4560](bugs/X4560-stored-stages-keep-their-checkpoints.md), which should lower the load's scratch.
All 100 queries of the hour were answered, and DuckDB agreed with every answer. It also agreed with the 48 queries that ran alone. That step's limit of 330 s cut off the next one, `follow_up_after_discharge`.

| | the first load | a night | the hour |
| --- | --- | --- | --- |
| **took** | **498 s** | **195 s** | **p95 79 s**, median 3.2 s, none unanswered |
| **the limit** | 93 s | 40 s | p95 7.5 s, median 0.65 s |
| sent by all three parties, Gbit | 6,600 | 2,841 | 8,333 in 494 s |
| ns of a core for a bit (the limit is 0.45) | 2.01 | 1.77 | 1.56 |
| its jobs, s | checks until 25; 30 to 161; 162 to 496 | checks until 2; 6 to 144; 144 to 195 | |
| half, 90% and the last of the requests had ended, s | 498, 498, 498 | 195, 195, 195 | 216, 336, 494 |
| each worker had sent half, and 90%, of its bits, s | 261; 452 to 453 | 103 to 106; 181 to 182 | 254 to 256; 441 |
| up to the 90%: computing | 70% | 69% | 75% |
| sending (TCP and TLS) | 10% | 10% | 11% |
| working on files (the kernel, hashes and layout) | 4% | 2% | 1% |
| waiting for the disk | 4% | 3% | 0% |
| idle otherwise | 12% | 16% | 13% |
| written to the disk, GB | 97 | 21 | 8 |
| the disk's peak, GB | **55.7** | 50.5 | 34.4 |
| of which timelines, scratch and uploads | 13.7, 36.7, 5.2 | 40.9, 4.3, 5.2 | 21.2, 7.9, 5.2 |
| the machine's most memory, with the harness's, GB | 86 | 57 | 104 |

As before, the busy time is divided by the profile of each whole run. Workers were suspected 4 times in the load, 4 times in the night and twice in the hour.

**The hour's busy time.** It was 13,028 core-seconds.

| | percent | ps a bit |
| --- | --- | --- |
| moves of rows | 12.6 | 197 |
| other kernels on planes | **16.2** | 253 |
| the proof's first round | 11.3 | 177 |
| its second round | **12.8** | 200 |
| its folds, and the rest of it | 2.6 | 41 |
| gates and masks | 4.8 | 75 |
| following the tape | 3.0 | 47 |
| `memmove` and `memset` | 5.2 | 81 |
| TLS | 3.7 | 58 |
| hashes, and the layout of checkpoints | 0.4 | 6 |
| allocating | 3.2 | 50 |
| the rest of the workers | 3.6 | 56 |
| the kernel: TCP | 9.1 | 142 |
| the kernel: files | 0.7 | 11 |
| the kernel: futexes and scheduling | 4.2 | 66 |
| the kernel: page faults | 1.4 | 22 |
| the kernel: the rest | 2.2 | 34 |
| coordinators, planners, clients and the harness | 3.0 | 47 |

The largest symbols are `grid::extend` for the first round (8.0%), `lines::xor` (5.5), `grid::extend` for the second round (5.4), `SecondRound::add_rows` (5.0) and `memmove` (4.0). Moves are the largest class of the load (20.7%) and of the night (27.5%).

**A query's phases,** in seconds at the client.

| | median | p90 | p95 | slowest | sum | alone: median, p95 |
| --- | --- | --- | --- | --- | --- | --- |
| the client's start | 0.02 | 0.03 | 0.03 | 0.04 | 2 | 0.01, 0.01 |
| admission and planning | 0.22 | 1.5 | 4.3 | 6.3 | 70 | 0.21, 1.3 |
| waiting for the workers | 0 | 0 | 0 | 8.9 | 9 | 0 |
| waiting for room | 0 | 0.11 | 1.3 | 54 | 67 | 0 |
| waiting for the lane | 0 | 0 | 0 | 157 | 285 | 0 |
| running | 2.9 | 30 | **52** | 349 | 1,262 | 2.3, 17 |
| delivery | 0.01 | 0.02 | 0.02 | 2.1 | 3 | 0 |
| **the whole wait** | 3.2 | 32 | 79 | 354 | | 2.4, 17 |
| as the harness saw it | 3.9 | 33 | 79 | 355 | | 2.7, 18 |

The harness's fork took 0.54 s at the median of the hour. The column alone lacks several of the slowest queries.

**The dozen slowest requests.**

| | arrived at, s | wait, s | of which planning | the workers and room | the lane | Gbit | flights | alone, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `telehealth_share_by_race` | 43 | 354 | 5.4 | 0 | 0 | 1,163 | 509 | 58 |
| `follow_up_after_discharge` | 288 | 206 | 4.9 | 0 | 157 | 640 | 1,467 | |
| `telehealth_share_by_race` | 264 | 185 | 5.2 | 0 | 128 | 1,163 | 491 | 58 |
| `dbplyr_charges_by_sex_and_setting` | 199 | 122 | 1.2 | 63 | 0 | 532 | 260 | 32 |
| `weekend_admission_outcomes` | 173 | 85 | 6.3 | 0 | 0 | 304 | 1,430 | |
| `dq_encounters_after_death` | 197 | 79 | 1.0 | 1.2 | 0 | 205 | 1,031 | 17 |
| `dbplyr_charges_by_sex_and_setting` | 59 | 65 | 1.9 | 1.5 | 0 | 532 | 260 | 32 |
| `providers_with_recruitable_panels` | 138 | 50 | 0.7 | 0 | 0 | 237 | 479 | |
| `observed_to_expected_stay` | 167 | 44 | 5.2 | 0 | 0 | 137 | 695 | |
| `dq_prescription_encounter_linkage` | 50 | 42 | 3.3 | 1.6 | 0 | 216 | 355 | 15 |
| `top_drugs_for_diagnosis` | 45 | 32 | 4.2 | 0 | 0 | 211 | 610 | 14 |
| `sas_code_frequency_table` | 148 | 32 | 0.4 | 0 | 0 | 135 | 898 | |

**They were last because they had more work, and shared a full machine.** These twelve sent two thirds of the hour's bits, and the five largest sent 48%. From 43 to 337 s the machine was 84 to 98% busy.
The first `telehealth_share_by_race` took six times as long as alone, and ended at 397 s. The next two of the table waited for the lane behind it, and then ran one after the other.
No worker was slower: the six were within 2% in processor time and in bits.

**What now stands in the way.**

- **The hour still has more work than fits.** Its 13,028 core-seconds are 407 s of this machine, and they arrive within 360 s.
- **The large queries are too slow even alone.** The p95 alone is 17 s. At the limit of 0.45 ns a bit, the largest would still take 16 s, so it needs a plan with fewer bits.
- **A bit is 3.5 times its limit, in many parts.** Planes and moves are 29%, the proof 27%, and TCP, TLS, copies and wake-ups 22%.
- **Cores stand idle while queries wait for the lane.** That was so for 1,309 of the hour's 2,723 idle core-seconds. From 337 to 383 s the machine was only 33 to 43% busy, with two queries waiting. The report does not say why the running one used so little. This cost the three slowest requests, and not the p95.
- **Planning takes up to 6.3 s under load,** and 4.3 s at the p95.
- **The disk holds up little now,** but the load's scratch sets its peak of 55.7 GB.
