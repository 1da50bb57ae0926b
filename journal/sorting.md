# The cost of the merging network, and why three general queries missed their budget

This was written when the network was the only sort. [shuffle.md](shuffle.md) has what came next.

## The problem

The goal for a general query at 60 million encounters is 500 bytes a row, which is 4,000 gates. Counted:

| query | gates a row | bytes a row | where they go |
| --- | --- | --- | --- |
| median_stay | 339 | 42 | counting, digit by digit; no sort |
| same_day_pairs | 8,311 | 1,040 | 69 million keys of 20 bits |
| prescribing_by_visit | 17,170 | 2,150 | 69 million keys of 40 bits |
| top_codes | 23,261 | 2,910 | 60 million keys of 56 bits, with 32 more to carry |

Three miss, by 2 to 6 times. A filter cannot shrink a table, since its selectivity is secret, so each sorts a whole
table. Batcher's network takes 163 comparators a row at that size, and none can cost less than two gates for each
key bit. That floor alone is 6,000 gates a row for same_day_pairs, and 19,000 for top_codes (on paper).

For the same reason a plain sort of 64-bit keys misses its goal, a fifth of ORQ's bytes: 9.1 GB from each party for
2^22 keys where ORQ sent 16.9, and 41.8 GB for 2^24 where it sent 74.4 (ours counted, and with tamper detection).

## The comparator

A ripple compares in one gate a bit, but takes a round for each, and a sort is 350 comparators deep. The tree that
we had took nearly two gates a bit. A sum of products costs one bit on the wire, however long it is. So a block
of `m` bits needs a chain of `m - 1` ANDs, to find the first bit that differs, and one sum to pick the bit there:
`m` gates for `m` bits, where pairs need two gates for each bit that they remove. The first level gets the widest
blocks that the depth allows, and the depth follows from the price of a round.

| gates a row (rounds) | tree of pairs | blocks |
| --- | --- | --- |
| prescribing_by_visit | 22,215 (3,000) | 17,176 (6,064) |
| same_day_pairs | 10,367 (2,596) | 8,323 (3,797) |
| top_codes | 29,804 (3,929) | 23,268 (6,365) |
| prescribing_by_visit, 1 million encounters | 14,425 (1,902) | 13,308 (1,902) |

The proof still pays for two products a bit, so this saves bytes more than processor time.

## Compaction

Reading one table out of the timeline, and shrinking a table after a join, both move marked rows to the front.
The usual network shifts each row by its distance, bit by bit: a gate for each bit, row and layer, and the distance
travels too. The butterfly of Sasy, Johnson and Goldberg swaps pairs, at half of that, and its switches follow from
one prefix count. Only that one was built. Run backwards it also spreads rows out for a join, and a running XOR then
fills the gaps for free. Either costs about 13 gates for each bit of a row where a sort costs 160 to 360, so the
planner compacts whenever that drops a tenth of the rows.

## Compiling

A comparator is a dozen operations for each bit of a row, and Q10's rows have 1,600. It took 17.3 s of processor
time and 4.0 GB to compile at scale 0.1, and a profile put over half of that in the hash maps that find repeated
operations and their slots. A repeat must read the same newest operand, so each operation now lists its first four
readers, and the map holds only the rest: 4.7 s and 2.7 GB. Q2 is as heavy. The other twenty take about 2 s or less.

## Tried on paper only

- **Sorting blocks and folding them first** helps only if the key has far fewer values than a block has rows. It is
  built for up to 2^17 values. For same_day_pairs' 526,000 it would save under a tenth.
- **Sorting a hash of the key.** For 2^-40 it needs 40 + 2 log2(rows) bits, more than these keys have.
- **A bound on the number of groups**, like that on a join's pairs, would save about 45% on top_codes, and would
  make `GROUP BY encounter_id` an error.
- **A verified shuffle, with comparisons opened in the clear.** This is the way to the budget: about 30 comparisons
  a row in place of 163 comparators, and no swaps. It is not built. Over a whole table, where a row goes depends on
  opened bits, while our graph of tasks is fixed before any data is read. Inside one task's 2^20 rows it would fit
  the graph, but the network would still do 67 of the 163 comparators, so prescribing_by_visit would save about 45%
  and still be twice over. It also needs a proof for the shuffle, a wait for every proof before each opening, and
  messages whose sizes do not depend on what was opened.
