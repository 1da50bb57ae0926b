# Paying for a patient once in a block, and not in every row

**Blocks have been taken out**, since they made the parties' traffic depend on the rows: see [S12](bugs/S12-blocks-make-traffic-depend-on-rows.md).
This is the record of what they were.

## The problem

`costs --plans` on the analysts' 30 queries showed three kinds of gates. Some are about a row: tests of codes, windows between rows, sums by a stored
column. Some bring a row's value to the patient or back: 60 to 90 for an index date. And the rest are about the patient alone, but were paid in each of
his seventeen rows: 126 of `incidence_person_time`'s 413 for its arithmetic, 643 of `end_of_life_care`'s 1,209 for its totals.
In a timeline of *blocks*, spare rows made each patient begin at a multiple of a few rows, and such a gate was paid once for each block.

## One timeline, and no tiers

The first plan had four tiers of blocks, each a table with a plan of its own. Counting the records of `workload/analysts` changed that.

| block | rows, with the spare ones | blocks for each row |
| --- | --- | --- |
| 2 | 1.03 | 0.51 |
| 4 | 1.09 | 0.27 |
| 8 | 1.23 | 0.15 |
| 16 | 1.57 | 0.10 |
| four tiers, on paper | 1.2 to 1.3 | 0.10 |

Tiers would buy 0.10 for 0.15, at the same spare rows. For that they give up the order of the keys, on which the merge and all joins by sorting rely,
and they need five plans whose stages wait for each other. They were not built.

With one table, nothing above the operators has to know of blocks. Two identities in the circuit builder keep short wires short, and the planner's
cost model counts what comes out. An access path for blocks would have needed a move, and a choice, for every value.

## What it gains, and what it costs

Gates for each of 75 million rows, by `costs --guarded`, with `--block=4` and `--block=8`. All three columns are of one commit.

| | no blocks | 4 | 8 |
| --- | --- | --- | --- |
| **the analysts' 30, geometric mean** | 155 | 132 | 130 |
| their weighted 95th percentile | 719 | 807 | 907 |
| the first set at first sight, geometric mean | 348 | 308 | 304 |
| the nine, geometric mean | 76 | 76 | 80 |
| `incidence_person_time` | 350 | 144 | 101 |
| `kaplan_meier` | 688 | 298 | 229 |
| `incident_cases_by_year` | 69 | 34 | 24 |
| `active_comparator_new_user` | 570 | 326 | 292 |
| `end_of_life_care` | 1,135 | 821 | 648 |
| `deaths_in_cohort` | 21 | 13 | 13 |
| `treated_within_90_days` | 59 | 62 | 69 |
| `stay_and_charge_by_site` | 719 | 807 | 907 |

**This is a trade, and a much smaller gain than the study's factor of two.** Queries about patients take a half to two thirds. Queries that only add up
rows take 12% more, and the weighted 95th percentile is one of those. Blocks of eight have the same mean and a worse tail, so `tune` stops at 15% of spare rows.
The study's figures had other things in them: a test of a code for one gate, where it takes five to fifteen; sums in a stored order; and no place in the
timeline for the undated rows, which would just pay for blocks of four. The cheaper the work on rows becomes, the more blocks will show.

The projection of `patients` was to go. It stays: its rows cost 0.08 where a block costs 0.28, it is the only place where one patient's conflicting rows are
compared cheaply, and a network without a declaration has no blocks. Blocks made it cheaper instead, since a patient's bit now gets there for 4 gates and not 13,
though in 24 more rounds.

## Timed

The analysts' hour at 46f637f, under the default policy, on 32 quiet cores of EPYC: 30 million encounters at twenty times the rate, which
is the work of full size at ten times. One network ran the same arrivals twice, was tuned in 105 s (blocks of four, room for 110%), and
ran them twice more. Every answer was right.

| | median, s | p95, s | worst, s | the machine's core-seconds |
| --- | --- | --- | --- | --- |
| no blocks | 1.99, 1.93 | 45.8, 42.3 | 131, 133 | 5,914, 5,999 |
| blocks | 2.09, 1.99 | 36.5, 35.0 | 133, 126 | 5,960, 5,811 |

**The p95 fell by a fifth; the median and the processor time did not move.** The hour is near the machine's capacity, so the p95 is mostly
a wait among the expensive queries, on one seed. The tuned runs came straight after packing, with no night's spare rows, and were not alternated with the others.

## The night

| G gates, by `merge_costs 60000000` | |
| --- | --- |
| a night without blocks | 527 |
| **a night in which each new row brings a block** | **633**, or 719 in blocks of eight |
| a night that takes the spare rows out | 881 |
| packing, with the test for room | 686 |
| so, packing anew every night | 1,567 |

Finding the spare row that a new row could take would mean moving all rows twice more. Bringing a whole block wastes three rows for each new one, which
is 0.15% of the timeline a night. After six weeks of that it is packed anew, so the mean night is 1.24 times the old one. A night then also opens nothing,
and the bit is opened some nine times a year. The timeline takes 1.14 times the disk when newly packed, and 1.21 at most.

## The bit

| option | |
| --- | --- |
| blocks for the worst case, and no bit | any row may be a patient of its own, since no key need be in `patients`: four times the rows |
| a noisy threshold that lasts as long as the declaration | needs a secret that is stored, repaired and never reset by an old disk |
| **fresh one-sided noise for each test, and one no ends the declaration** | the same order of advantage, and no secret to keep |

That an opening has begun could have been noted in each party's catalog. But a cheat needs only one honest party's share, and a catalog can go back. So the
snapshot log says which bit may be opened, and the packing has a merge of its own. The first load is acknowledged as soon as before.

At first `tune` published the percent as the query had rounded it. A reader of the argument saw that a hospital can force a new tuning at will, and plant rows up to
that step. The step now lies at a random place.

## Wrong guesses

- The first count gained 17% where 35% had been promised. A gate on a row costs 12 to 26% more, and most queries spend most there.
- Eight was expected to be the best length, from the figures of the prototype. Those were of queries about patients.
- A binary search among a block's sorted dates was to make a window around an index date cheap. On paper it takes 13 gates a row for 15.
- A projection of `encounters` would spare the sums their 12%. It would take a fifth more disk, and a night of 1.5 times. It was not built.

## Why the workload gets no blocks

At first `tune` proposed blocks of four for it. The first load at full size then ended in a full disk: after three and a half minutes, packing had written 45 GB of
checkpoints for the three parties, beside 14 GB of data, and was not done. We had counted its gates, and not its outputs. Blocks of four also cost the slowest
queries 12%, and gained only 5% on a set of queries that nobody had seen. So `tune` now proposes none shorter than eight, and `dev tune` first looks at the disk.

The timing above came after that choice, and speaks against it: at half size, blocks of four took a fifth off the p95. We kept to it, because we do not know how much
disk packing needs at full size, and a night would need it again every six weeks. Once packing writes fewer checkpoints, four should be the least again.

## The checks

Three in four of the judge's data sets are in blocks of 2, 4 or 8, with spare rows in the middle of patients too. On a real network of 1.25 million rows
under the default policy, tuned and then given its nights, all 30 queries equalled DuckDB's. No query has been timed in blocks at full size.
