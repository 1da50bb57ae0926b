# The check of every promise, and what the fixes cost

## The promises

A model that had written none of the code listed 218 promises of the brief and the manual. Another checked them at f81ec9e0, by 12 loads and about 435 directed cases on real processes.
Outside the loads, *held* often rests on one case, and not on every clause. Its checker was loosened three times, each time after the flag had been traced.

| verdict | promises | |
| --- | --- | --- |
| held | 189 | Known bugs that were not run again broke 11 of them. Five uploads took 124 to 132 s at a load average of 280, which is X1841 |
| broken by new finds | 5 | L3641, L3642 and B3640 |
| broken by known bugs | 8 | S2116, B2020, S3583, W2226, B2423, B2424 and L3107 |
| not exercised | 16 | among them the full size, the counting of a cheat's tries, the container and the chart, the release's archive, and ARM |

[The list of bugs](bugs/README.md) says which of those are fixed.

The same check on 18ba8061, with new seeds, gave 192 held and 10 broken. Open bugs broke six: W2226, B2423, B2424, L3107 and L3642.
Two cases broke the other four: a query exited 3 when a party was stopped five seconds into it, and one metric was not yet there. Both may be the check's timing.

## Long runs

| run | result |
| --- | --- |
| 1,000 odd models | 906 agree with R or with exact fractions, and 94 fail for a stated reason |
| `judge random`: 2,750 seeds of `failing`, and 200 of each other class | no wrong answer; three divisions by zero that PostgreSQL does not raise (W14, W74) |
| 3,520 generated queries under the policy | three differed on the way, and all pass now |
| switches between 6f922d06 and 18ba8061, with 2,175 calls | every promise that was met held |
| the long test of cheating | no wrong answer in over 750 trials. An honest wait then timed out, at a load average of 275 |

## The cost

6f922d06 and 18ba8061 ran in turn, three times each, on an otherwise idle machine of 32 cores (AMD EPYC). Each figure is the median, with the range.

    bench/load DIR 3000000 --delay-ms 5 --policy guarded --schema workload/schema.sql
    bench/hour DIR --queries workload/analysts/queries/cohort --clients 4 --count 100

| | 6f922d06 | 18ba8061 |
| --- | --- | --- |
| queries an hour | 10,678 (10,286 to 11,227) | 11,023 (9,419 to 11,078) |
| bytes a row, geometric mean | 26.30 | 26.38 |
| the first load, s | 44 (43 to 46) | 45 (42 to 48) |
| a night, s | 30 (30 to 30) | 32 (30 to 33) |
| all of it, processor seconds | 1,688 (1,628 to 1,780) | 1,812 (1,598 to 1,959) |

The same comparison with f81ec9e0 had a quieter host, and differences of 1 to 3%.

These queries run under a study. Self-service pays more for its new checks: see B3167 and S2507.
