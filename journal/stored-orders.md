# Stored orders for sums by group

## The problem

The p95 of the busiest hour was the time of two queries, and 80 to 95% of their gates were the last step: a count over 530
groups (238 gates a row), and sums of 42 bits over 5 groups (220). [Walsh counting](grouped-counts.md) had got those down to
about one gate for each group and bit, and nothing that leaves the rows where they are does much better. If rows of one group
lay together, a bit would be counted once and not once for each group. The key is stored, so the night can do that sorting. But
which rows count is known only by day, in the timeline's order, so at least one bit has to travel to the other order.

Figures are gates a row, counted from the graph at 75 million rows, unless marked "paper".

## How the bit travels

| design | count by 530 | 42 bits by 5 | stored planes | why not |
| --- | --- | --- | --- | --- |
| rows stay where they are | 238 | 220 | 0 | |
| three permutations, each known to two parties (paper) | about 15, and 4 gates' worth of checking | about 50 | 70 for each order, and copies | see below |
| a Beneš network (paper) | 37 | 70 | 20, and copies | we found no way to set its switches in secret for less than many sorts |
| the stored swaps of a sorting network, blocks of 2^16 (paper) | 61, and 136 rounds, before any counting | | 61 | dearer than the next |
| arithmetic shares, and a matrix product (paper) | over 360 | over 250 | | turning bits into numbers costs more than counting them |
| **a butterfly for each of three key bits** | **95** | **86** | **38 and 77** | |

*Permutations known to pairs* are the best on paper: two bits on the wire, in three rounds. But the AND proof does not cover them.
The cheapest check that we found is an inner product with 48 stored secret planes in each order, which is used again by every query,
and so needs an argument about what a failed check tells. One of the three permutations cannot come from a seed, so the store, its
repair and its commitments would need a second kind of object. And the night would have to work out every row's rank. That is a new
protocol, for a further 80 gates a row on one query in twenty. We did not build it.

*Butterflies* need only the AND gate. The network that compacts marked rows also leaves the others in reverse order, so one pass for
each bit is a radix sort. A pass costs 8.5 gates a row in blocks of 2^17.

## The details that mattered

- **Three bits, not ten.** Each bit halves what is left to count, and costs 17 rounds. For 530 groups (paper): 3 bits 83, 4 bits 78,
  and all 10 bits over 85. The other seven bits are copied to the new order, and counted there as 67 classes.
- **Dummy rows, not borders.** Where one part ends is secret. So the night pads each part to whole runs of 2,048 rows, which makes a
  chunk an eighth longer. Then a run has one key, and only the runs' counts have to be masked by it: 7 to 9 gates a row.
- **Short runs were a wrong guess.** We first meant to save rounds with blocks of 2^14 and runs of 256. Masking the runs' counts would
  then have cost 30 gates a row (paper), to save 4.5 and 9 rounds.
- **A copy's own counts are stored.** The sum of `flag AND bit` follows from the counts of `flag`, of `bit` and of `flag XOR bit`. The
  second does not change by day, so a summed bit costs one gate where masking and counting it would cost two.
- **No rule in the planner.** A permutation commutes with every gate on a row. So the grouping looks at its wires: if a key begins with
  the bits of a stored order, it moves what is not copied, counts what that took, and keeps the cheaper plan.

## What it gains and costs

| | before | after |
| --- | --- | --- |
| comorbidity: gates a row (rounds) | 253 (101) | 109 (153) |
| cost_by_exposure | 278 (183) | 144 (235) |
| `SUM(charge)` by `dx_group`, which has no copy of `charge` | 5,706 | 2,391 |
| a night, G gates | 328 | 463 |
| planes in a timeline | 366 | 481 |
| lines of code, tests included | | 800 |

The 52 more rounds are not idle at full size: each has half a gate for every row, which is about 5 ms of the processors. Under 4 million
rows they would cost more than they save, and the orders are not made.

**It helps only groupings by two columns**, chosen by a rule in `schema/src/partition.rs`: the widest code and the category of the widest
dated table. A mean of charges by hospital still takes 401 gates a row. Each further order with copies of the amounts would cost another
third of a night.

## A third order, by the hospital

With [blocks](blocks.md), the analysts' weighted 95th percentile was a mean of charges by hospital, at 12 gates for each summed bit. Nearly every
study of a network is reported by site, and `hospital_id` is a column that the system knows, so we built an order by it, with copies of the amounts (fb4778f).

| counted under the policy | before | after |
| --- | --- | --- |
| `stay_and_charge_by_site`, gates a row; in blocks of four | 719; 807 | 398; 446 |
| the weighted 95th percentile of the gates; in blocks | 719; 807 | 688; 560 |
| a night, G gates; in blocks | 527; 633 | 639; 758 |
| planes in a timeline | 519 | 599 |

So one common shape halves, for a fifth more at night and 15% more disk. About 170 of the gates that are left are its `MAX`, which makes no use of the order.

**It was taken out again.** With blocks it brings the night to 1.44 times and the disk to 1.4 times of what they were, for every network, whatever it asks.
And the 95th percentile of the *waits* is set by the queries that sort, which it does not touch. It belongs behind a `CREATE INDEX`, which is not built.
