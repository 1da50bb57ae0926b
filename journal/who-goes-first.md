# Who goes first: the order was not the cause

**Problem.** [At full size](where-the-time-goes.md#earlier-runs) the hour's p95 was 79 s, and that query takes 17 s alone. We expected 25 to 35 s from a true order of least work left.
The machine was also 33 to 43% busy for 46 s, while two queries waited for the lane.

**Result.** The idle cores and a near deadlock are repaired. In the simulation that lowers the p95 by 7%, the p90 by 13% and the worst wait by 6%. **The expected p95 is out of reach of any order that we tried:** an ideal server gives 50 s for that hour.
From 139 to 276 s the mid-sized queries wait for each other, and for the cheap ones. Less work is the cure: on the ideal server, 30% less halves the p95.

## The simulation now gives the measured hour

`simulation/fluid.rs` ran the real scheduler on the real plans, at the very times at which the acceptance run asks them with seed 8301. A party has two workers of 5 cores and 11.6 GB, and 10 GB of scratch space.
It had lacked the real arrivals, and the cost of a bit. We fitted one number to seven queries alone, and one to the hour's processor time: a bit costs two units of work, and a unit 0.43 ns. These are waits in seconds.

| | measured at full size | simulated | simulated, with the new rules |
| --- | --- | --- | --- |
| `telehealth_share_by_race`, at 43 s | 354 | 358 | 329 |
| `follow_up_after_discharge` | 206 | 218 | 134 |
| `telehealth_share_by_race`, at 264 s | 185 | 198 | 209 |
| `dbplyr_charges_by_sex_and_setting`, at 199 s | 122 | 126 | 121 |
| `weekend_admission_outcomes` | 85 | 83 | 102 |
| `dq_encounters_after_death` | **79** | **76** | 53 |
| `dbplyr_charges_by_sex_and_setting`, at 59 s | 65 | 58 | 57 |
| `providers_with_recruitable_panels` | 50 | 45 | **64** |

The model knows nothing of Linux or of threads, and is still this close. So those explain little of the factor of four.
The replay is `simulation/real.rs` of commit 05d5427f, where each rule below has a switch.

## What an order can do

This is on paper: one server that can be preempted at no cost, has memory without end, and gives a query no more than its flights let it use. The figures are means of 24 hours, six of each of `held-out-5` to `-8`.

| order of the long queries | p90 | p95 | worst | p95 of `held-out-6`; of `-8` | p95 with 30% less work |
| --- | --- | --- | --- | --- | --- |
| as it was: waiting counts, and the expensive go last | 18.5 | 35.1 | 194 | 55; 44 | 19.0 |
| **least work left** | 17.1 | 33.6 | 200 | 43; 49 | 18.3 |
| smallest first | 16.2 | 33.7 | 219 | 47; 49 | 18.3 |
| least product of size and work left | 16.6 | 33.8 | 205 | 45; 48 | 17.6 |
| least work left, and waiting counts | 19.6 | 38.9 | 178 | 55; 57 | 19.0 |
| by arrival plus four times the work left | 23.2 | 42.7 | 171 | 56; 69 | 20.0 |
| as it was, with the lane from 20 s and not 35 | 17.6 | 33.0 | 205 | 44; 48 | 18.5 |
| the same, from 12 s | 16.5 | 37.5 | 191 | 53; 58 | 17.2 |
| a query that will take over 40 s goes last | 15.8 | 32.9 | 217 | 40; 50 | 17.8 |

Each threshold suits one set and harms another. Plain least work left needs none, and is within 3% of the best, so we took it. It gives up a little of the worst wait.

## What we changed

[The scheduler's README](../crates/scheduler/README.md) has the rules.

- **The first query in line may fill the memory, and those behind it have 15%.** That limit was the lane's, wherever it stood ([B4700](bugs/B4700-the-lane-left-the-cores-idle.md)). A long query that was behind others had none, and its stalled tasks took the memory of more urgent ones.
- **Long jobs have one line, for processors and for room** ([B4701](bugs/B4701-two-long-queries-waited-for-each-other.md)). Waiting no longer counts among them.
- **The lane has no turns of its own, and its tasks are not placed first.** Its query gets turns once it is overdue, like any other.

Simulated, as means of the same 24 hours:

| | p50 | p90 | p95 | worst | p95 and worst of `held-out-5` | `-6` | `-7` | `-8` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 1.85 | 22.9 | 40.7 | 237 | 18, 318 | 57, 212 | 32, 129 | 56, 288 |
| after | 1.83 | 20.0 | 37.9 | 222 | 17, 307 | 50, 194 | 29, 119 | 55, 269 |

**The goal of 180 s for the worst wait is missed.** The ideal server misses it too, with 291 s for `held-out-5` and 253 s for `-8`.

## Each rule by itself, and those that lost

Simulated, as means of six hours of `held-out-8`. The steps were 40 ms here and 25 ms above, which makes all waits longer. A difference of under 2 s in the p95 is chance.

| | p90 | p95 | worst | busy |
| --- | --- | --- | --- | --- |
| before | 34.4 | 62.7 | 291 | 87% |
| before, with four times the memory | 38.7 | 63.1 | 264 | 92% |
| the same, and no turns for anybody | 33.5 | 60.7 | 265 | 92% |
| **after** | 28.4 | 56.4 | 274 | 91% |
| but only the lane keeps to 15% when it is behind | 29.3 | 58.8 | 274 | 91% |
| but those behind have 25% | 29.9 | 57.4 | 274 | 91% |
| but the lane's tasks have at most 35% when it is first | 29.9 | 55.7 | 285 | 89% |
| but tasks have memory until they could fill the cores twice over | 30.0 | 58.5 | 276 | 91% |

The last row is a rule by demand, which was our first design. It was more code, and no better. These were tried on top of it:

- **Ending the tasks of less urgent queries** when a more urgent one lacks memory gained 2 s of 56. In a timed hour it wasted 2.3% of all bits, which costs about as much.
- **Counting bits in the work left** changed nothing (54.5 s against 54.6), although it is the truer estimate.
- **Less memory for the lane's outputs,** 25% and not 40%, gained 0.6 s and wrote 9 GB for 3.5.
- **No turns for the overdue query** gained 2 s, and would let it starve.
- **Letting waiting count, in place of the one line,** was as good for `held-out-8`, and gave 63 s for 50 in `held-out-6`. Its worst wait there was 124 s for 186.

## Timed

**The timed runs show that the idle cores are gone, and cannot confirm the gain in the p95.** [At full size](where-the-time-goes.md#three-engines-on-the-same-data-and-queries) a bit later cost the same with the new rules as with the old.

We used 15 million encounters, one worker a party, a quarter of the memory, 5 ms each way, and 8 virtual cores of a Xeon whose other 24 were busy. The arrivals came 1.4 times as fast, since that processor is faster.
The same work took up to a quarter more processor time from one run to the next, and an overload magnifies that. All runs gave the same answers to the dozen slowest queries. They were not compared with DuckDB.

| the hour of seed 8301, one run each | core-seconds | p50 | p95 | worst | busy, while the lane ran beside cheap queries |
| --- | --- | --- | --- | --- | --- |
| before | 2,162 | 2.1 | 60 | 234 | 38 to 51% |
| the rule by demand, with ended tasks and standing back | 2,293 | 2.4 | 50 | 244 | |
| after | 2,812 | 3.0 | 107 | 277 | 86 to 98% |

**The last run was much worse.** We put that down to the machine: its first 43 s, in which the rules hardly differ, already took 56% more processor time than in the first run.
We then replayed the twelve arrivals from 166 to 205 s, in this order:

| rules | core-seconds | mean wait | `dq_encounters_after_death` | `observed_to_expected_stay` | `weekend_admission_outcomes` |
| --- | --- | --- | --- | --- | --- |
| before | 490 | 16.4 | 44 | 16 | 43 |
| after | 568 | 18.2 | 28 | 31 | 59 |
| after | 559 | 18.3 | 29 | 31 | 59 |
| before | 493 | 17.6 | 45 | 19 | 47 |
| after, under a profiler | 634 | 21.2 | 35 | 34 | 67 |
| before | 602 | 19.7 | 32 | 21 | 65 |
| after | 545 | 17.6 | 27 | 32 | 56 |

The new rules took more processor time in two pairs, and less in the third. They send the same bits, and their profile shows no new work. So we think that this is noise, but have not shown it. A quiet machine should settle that.

In the simulation of a billion rows the p95 is 24 s, the worst wait 262 s and the night 283 s.

## Wrong guesses

- We suspected Linux. `dq_encounters_after_death` took 11.0 s alone, and 14.3 s beside a larger query. It took 15.3 s if that one stood back, 16.0 s with eight more steps of niceness, 15.9 s with short time slices, and 14.5 s with `SCHED_IDLE` (one run each).
- Making every long query stand back for the first one left the saturated machine 90% busy, and not 97%. In an overload that costs more than it gains.
- We hoped that fewer turns, or time slices of 20 ms, would save processor time. The same three queries took 127 to 179 core-seconds from run to run, which hid any difference.
- A profile of the hour showed no plain waste: outside the vector kernels, only `memmove` has over 3%. So a bit costs what it did.
