# A sort that shuffles, in a graph that is fixed beforehand

## The problem

A general query may send 4,000 bits for each stored row. Three of the four sent 8,300 to 23,000, nearly all of it in
the merging network, whose floor is above the budget ([sorting.md](sorting.md)). A shuffle followed by comparisons in
the clear needs about 30 comparisons a row in place of 163 comparators. We had set it aside for three reasons: a
shuffle needs its own proof, its seeds must outlive attempts, and where a row goes depends on opened bits while
the graph of tasks is fixed. [docs/shuffle.md](../docs/shuffle.md) is the outcome. This is how we got there.

Gates a row, counted at 75 million rows:

| | the network | the shuffle, with the plans adapted | and a larger sample | and thinning |
| --- | --- | --- | --- | --- |
| same_day_pairs | 8,311 | 2,258 | 2,240 | 2,240 |
| prescribing_by_visit | 17,170 | 3,006 | 2,956 | 2,956 |
| top_codes | 23,261 | 3,964 | 3,844 | 3,212 |

Their rounds stayed between 3,800 and 6,800. Compiling top_codes fell from 1.4 s to 0.35 s, on a busy machine.

## Checking a shuffle

1. **MAC planes that travel with the rows.** The plan we began with; not built. On paper they add 64 planes to a row of
   about 110, and need a check across tasks after every pass. A check that opens a nonzero value also tells about the
   MAC's key, which must then outlive the attempt.
2. **A proof for each move.** A mover's message is `M a + y`, where one peer knows `M` and the other knows `a` and `y`.
   Under random weights that is an inner product of a vector at each peer, which is just what a gate's proof checks.

The second. It is local to a task, so `Verified` and `Settled` cover it unchanged, and the bound of 2^-40 stands. It costs the
witness 2 bits a row. A whole shuffle sends 4.2 bits for each bit of a row: 480 of top_codes' gates. We wrote a small sumcheck
of its own, in 16 flights, and did not bend the gates' proof, whose kernels are built for bits.

## Uniform over the whole table

A task sees one chunk, and both ends of a route must agree on the permutation with no message. On paper:

- **A small-domain cipher** gives each task its rows on demand, but is only believed to be random.
- **A random chunk for each row** leaves chunks uneven, and closing the gaps takes a third move in every pass.
- **Hypergeometric counts** between chunks are right, but the usual samplers need logarithms, on which three parties' machines may differ.
- **Random chunks, and then the overfull ones turn rows out.** Chosen. It is exactly uniform by symmetry, and counts need only coin flips.

Every task works out all the counts, at about `log2(chunks)` bits of key stream for each row of the *table*. That is small at
75 million rows, but grows with the square of the size. At a billion it will be a large part of the shuffle's time.

## Seeds

Seeds that a task draws would be lost with its worker, and a corrupt scheduler could run that task twice and mix the results, so
every lineage would have to name its draw. Seeds that coordinators agree on are lost in a restart. But every stored share already has a
lasting secret of its two holders, its salt, and the job's id commits to it. Hashing the two needs no message and no state.

## Sorting with fixed sizes

Quicksort was the obvious choice. On paper it needs 1.39 log n comparisons on average, and its total is spread so widely
that room for a chance of 2^-40 doubles it. A binary search has no spread at all. So a bucket grows in levels: new rows search among the sorted
ones, and those that meet in a gap are all compared. Only that last count is random. Bernstein's inequality gave it about 30 times the
room that it needs, so the code uses a short formula, and a test works out Chernoff's bound for it.

The levels' ratios are chosen by price. We first thought that data-dependent moves would need a new kind of task. They need one new kind of step, with four forms. Opened
lists are wires like any other, so routes, checkpoints and retries did not change.

## What the planner had to unlearn

With a cheap sort, the steps around it cost as much as it does. Each of these is a general rule:

- **A merge is no longer cheap**, so both sides of a join are sorted at once. Two tables of one timeline are sorted where they lie.
- **Compaction** costs 13 gates for each bit of a row, a third of a sort. It is now done only if it drops a third of the rows.
- **Thinning** drops fewer rows than that: mark exactly the spare ones, shuffle, and open the marks. It saved 16% of top_codes.
- **A `LIMIT`** shuffles each chunk by itself and compares each row with one threshold: the last step of top_codes fell from 1,730 gates to 573.
- **Sorting blocks** before a group-by lost to the plain sort: 3,340 against 1,620 for `GROUP BY admit_date`.

Thinning had two leaks in its first draft, both found by reading. The marks were not in the shuffle's name, so two sorts by one key
under different filters would have shown how the filters overlap. And the number of marks was exact only if the planner's bound on
the rows held, which it does not when a scalar subquery returns too many.

## Time

The first gather took 31% of a worker's time. It wrote to 64 planes a line at a time, and they all fall in one set of the cache. Strips of eight lines, addresses worked
out once, and prefetching took 172 planes from 72-139 ns a row to 28-45 (four sizes of table, thread time).

On a real network, 2^22 keys took 1.90 GB from each party and 90 to 97 core-seconds in all, against the network's 9.45 GB and 262
(later runs are in the [benchmarks](earlier-benchmarks.md#sorting)). The first run took 237 core-seconds; the gather has a part in the difference, and so do faster gates
and proofs. One key more counts 2.074 GB of gates against 1.831. At 2^20 keys, 5 ms and 100 Mbit/s, the shuffle took 66 s and the network 174.

The general queries at 2 million encounters and 5 ms all gave DuckDB's answers:

| | bytes a row | rounds |
| --- | --- | --- |
| same_day_pairs | 303 | 1,534 |
| prescribing_by_visit | 486 | 1,380 |
| top_codes | 736 | 2,058 |

That is more for each row than the count at full size, since a smaller table spends gates to save rounds.

**No wait in this entry is a fair one**: the machine's load was over 200 throughout. Whether a general query at full size ends in two minutes
is not known. Its buckets' tasks are long, up to 3,500 rounds, and a worker that dies loses all of one.

## Wider searches

Most of a sort's rounds are steps of binary searches over few rows: the sample, and each bucket's first levels. There a step now compares each row with
three or seven pivots side by side. For `polypharmacy`, which sorts 9.4 million rows, that took 1,929 rounds to 1,527, for 2% more gates.
Without the fourfold weight on a sort's gates it is 1,295 rounds for 20% more, which gains little. Other sizes of sample and levels saved at most 6% of the rounds.

## Left undone

- Joins that list their pairs still merge and expand by networks: one on `encounter_id` takes 10,000 gates a row.
- The tag is over half of a narrow key. Opening fewer bits of it would show which keys are equal, and we found no way round that.
- One task sorts the sample while the others wait.
