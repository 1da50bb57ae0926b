# Counts and sums by group

## The problem

Once the scans were cheap, the two dearest cohort queries were nearly all `GROUP BY`: a count over 530 diagnosis
groups, and a sum of 42 bits over 5 types of encounter. The design we started from makes a flag for each group,
masks each summed bit with it, and counts: two gates a row for each group and bit. On paper that is 1,060 and 430
gates a row, against a goal of 256 for a whole query.

Gates, products and rounds below are the compiled graph's own counts for 72 chunks of 2^20 rows
(`cargo test --release -p trefoil-operators --test values costs -- --nocapture`). Figures marked "paper" were never built.

## Options

| design | 530 groups, count | 5 groups, 42 bits |
| --- | --- | --- |
| a flag for each group, then count (paper) | 1,060 | 430 |
| the last group by subtraction (paper) | 1,058 | no gain |
| add the two rows of a pair if they share a group, then scatter the pair with one product a group (paper) | no gain | 280 |
| partition blocks of 4,096 rows by 3 or 4 key bits, and count runs that agree on them (paper) | 450, and 60 more rounds | no gain |
| count parities, and undo the Walsh transform (paper) | 541 | 260 |
| **and take gates only at the masks that fix each step's polynomial** | **236** | **218** |

- *Subtraction* gains nothing on sums. Filtered rows and other tables' rows are a class too, so the total over all
  rows is no use until it is masked, and the mask is the gate that was to be saved.
- *Partitioning* was our first plan, and the most work. A pass costs 5 gates a row for each level of its butterfly,
  and blocks must be long for few of them to straddle two keys. Every setting that we tried on paper gave 450 to 500.
- *Parities.* `parity(code AND mask)` is free, so only its counter costs: one gate a row for each group. A summed bit
  is XORed into the parity, so it needs no mask. Rows that do not count get a code of their own.
- *Degrees.* A parity is linear in the mask, the first carries of its counter are quadratic, and the second quartic.
  For 531 masks of 10 bits that leaves about 50 gates on half of the rows and 260 on a quarter, in place of 531 on each.

The transform is undone in each chunk with rippled adders. They run one round behind the counter for each bit of the
code, because the counter also gives its low bits first. The masks `0..n` are closed under taking subsets, so the
transform can be undone for any number of groups, with no cliff past a power of two.

## What it costs

| `GROUP BY` | groups | gates a row | rounds |
| --- | --- | --- | --- |
| hospital, count | 18 | 20.5 | 38 |
| year, count | 80 | 58.6 | 40 |
| year, count, `WHERE` keeps 7 years (the filter included) | 7 | 18.5 | 42 |
| diagnosis group, count | 530 | 236.4 | 43 |
| the same, ten largest | 530 | 236.6 | 60 |
| month, count (the calendar included) | 960 | 465.5 | 62 |
| type, count and sum of 30 bits | 5 | 163.1 | 44 |
| hospital, mean of 30 bits | 18 | 401.4 | 109 |

The third row comes from letting a filter narrow a column's public domain (`Table::assuming`). It also turns
`dx_code IN (..) GROUP BY dx_code` from a sort into a count.

**The XORs are not quite free.** Under the real protocol (the `throughput` example, 4 attempts at once, on a busy
machine) a product cost a party 797 ps in a plain counter, 848 ps in the sums, and 953 ps with 530 groups. So filling
in the other masks takes back about as much time as 45 gates a row would, of the 305 that it saves. The bytes saved are
all real.

Workers are bound by memory, so we then counted the bits that the free steps read and write, for each row. Cutting, XORing and
summing along only the planes that fix a polynomial, and filling in the results of that, took 4,359 to 4,131 for 530 groups,
and 3,145 to 2,697 for the sums. The machine was too busy to show the difference in time.

**Many groups times many bits stays dear.** A sum of 30 bits over 530 groups takes 5,706 gates a row in 53 rounds; by sorting,
at 75 million rows, it took 8,229 in 2,783. Partitioning blocks by 3 to 5 key bits first should give about half of the former (paper: 2,350 against
4,490 for 400 groups), for padding rows and 50 more rounds. It was not built. So that such a task fits in memory, its chunks are cut shorter.

## Maxima

A maximum is not linear, so none of this helps it. The first version masked the value for each group and ran a
binary tree. Now rows meet in heats, all pairs at once: the first heats mix the groups, and a row that is beaten by
one of its own group drops out before the rows are split. Heat sizes are chosen by price.

| | gates a row | products a row | rounds |
| --- | --- | --- | --- |
| `MAX(charge)` by 5 types, tree | 502 | 502 | 217 |
| the same, heats | 201 | 314 | 173 |
| `MIN` and `MAX` of a date, tree | 97 | 97 | 159 |
| the same, heats | 77 | 94 | 99 |

## Percentiles

A histogram of (hospital, length of stay) has 18,432 cells: about 4,600 gates a row on paper. Finding the value a
digit at a time, with one small histogram for each digit, took 336 gates and 472 products a row in 278 rounds, and works
for a value of any width. Neither sorts.
