# Cheaper moves, and sorts of half the flights

**Problem.** A moved row cost the mean party 20 ns in each of a shuffle's six moves, and each move waited six flights. Stored moves make that the hot path of most queries.
A sort of 60 million rows took over 3,000 flights, or 16 s, beside 10 s of processors.

Times are processor time on four cores of a Xeon (Emerald Rapids, 2.1 GHz) whose load was two to five times its cores. *Side by side* means both builds at once on the same cores. Counts are of 48f3a9b1's schema, which has no caps.
**Nothing ran at full size.**

## A move

`mpc/examples/moves.rs` runs the tasks of a shuffle of 75 million rows in 64 chunks, with no sockets. The figures are nanoseconds for a row and a move at the mean party, there and back.

| planes | 1 | 8 | 32 |
| --- | --- | --- | --- |
| before (timed) | 19.6; 24.2 | 21.3; 26.0 | 26.2; 29.5 |
| now (timed; side by side with the row above only for 8) | 12.1; 12.8 | 12.6; 14.0 | 19.0; 21.6 |
| a stored move of 8 chunks, with its routes (timed) | 9.6; 11.0 | 13.1; 14.7 | 22.7; 23.3 |
| the limit (paper) | 5 | 5 | 9.5 |

The limit is for a core that has its caches to itself. A row takes 2 blocks of AES at 2.5 cycles, 10.4 carry-less products at a quarter of a cycle, and 1.3 random accesses at 2 cycles.
With 32 planes the table of words leaves the second-level cache, and a dozen passes over the planes count too. **So a move is still 2 to 2.5 times its limit**, and no symbol has over a sixth of its profile.

The changes were built together. What each gained is read from two profiles with 8 planes, in nanoseconds for all three parties, of 61 before and 43 after.

| change | before | after |
| --- | --- | --- |
| **A deal does not shuffle.** Rows keep their order in a slot, and only their slots are drawn. Swaps take 32 random bits, and are undone in reverse, so no list is inverted | 15.6 | 9.8 |
| **Words of 8, 16 or 32 bits** where the planes fit, in moves and in picks | 9.3 | 6.7 |
| **Both movers' proofs have the same coins**, so a mover makes the vector `M' r` twice and not three times. Its counters are made in vectors | 17 | 12 |
| copies and clearing, which followed from those | 7.2 | 3.0 |

**A move's proofs now join the queue of the gates' proofs.** A shuffle takes 6 flights and not 36, and whatever opens or settles waits 5 more (counted). [Earlier](faster-move.md) we kept the simpler rule for 25 flights of a sort's 400.
A query of several stored moves has few other flights. `recruiting_providers` went from 517 to 331 (measured). A move whose proofs would hold over 32 MB still waits for them.

**One request fetches from all tasks at a worker.** An exchange took two calls for each pair of tasks. With 32 chunks the workers' control threads went from 0.30 of the gates' time to 0.26 (one profile each), which is 3% of the query.
We had expected far more. Most of that control is for each task, and not for each pair. The scheduler's `Job::review` is another 3%.

On real nodes with 7.5 million rows and 5 ms, `recruiting_providers` took 2.7 to 3.1 ns a bit before and 2.2 to 2.9 after, in four runs each, in turn. The machine's load moved those figures as much as the change did: at a still higher load the new build took 3.0 and 3.3.

## A sort

| 60 million encounters (counted) | Gbit | thousand million products | flights |
| --- | --- | --- | --- |
| `sas_died_in_hospital` before | 171 | 213 | 3,314 |
| one price for levels, steps and comparisons, with a flight at a quarter of its weight | 166 | 190 | 4,115 |
| at its weight | 168 | 211 | 2,904 |
| **at twice its weight** | 174 | 256 | 1,915 |
| at four times | 178 | 285 | 1,501 |
| twice, with buckets that begin sorted, and moves of one flight | 171 | 249 | 1,680 |
| **and with pairs in several steps** | 171 | 256 | 1,632 |
| `dbplyr_stay_quartiles` before; now | 372; 369 | 425; 499 | 7,077; 3,475 |
| `sas_standardised_mortality` before; now | 1,614; 1,591 | 1,754; 2,071 | 15,611; 7,027 |
| `transfer_flows` before; now | 2,712; 2,765 | 3,004; 3,903 | 22,109; 6,563 |

- **One price** (`sample/prices.rs`) replaces three choices that weighed a flight differently. It counts waves, and the idle processors of a stage with few tasks. On paper twice the weight gives the shortest wait at half load, and the optimum is flat.
  It has a cost: with 6 million encounters that query sends 15% more, for 582 flights in place of 1,060. On four cores, which its gates fill, it is no faster.
- **A chain of blocks** compares `w` bits in about `sqrt(2w)` rounds, and sends no more than a ripple. The old tree sent an eighth more at that depth. All comparisons may take it, which changed the bits of other queries by under 0.1% on average.
- **A bucket begins with its rows of the sample**, whose order is known already. It used to sort them again.
- **A step of a search is one wide comparison**, and not one for each pivot, so wide steps do not lengthen the circuit.
- **Pairs are compared in up to three steps.** Shallow comparisons keep more planes alive. The largest bucket task of `dbplyr_stay_quartiles` had grown from 179 MB to 378, and now takes 289.
- **Fewer buckets for huge tables.** A splitter strays by 0.5% of the table, so 256 buckets laid out 3.4 times their rows. `sas_standardised_mortality` keeps 22 GB between stages, and kept 31.

## What we did not do

| idea | why not |
| --- | --- |
| Sort only the keys, and move the rest once | `transfer_flows` keeps 30 GB without caps, and 16 with them. At one of its two peaks 25 of 29 GB are outputs of earlier stages, which this would not free. No other query of its set keeps over 10 with caps (counted). |
| Open in the flight of the verdicts, with the hash under a key that the checker releases | It saves one flight of about 18 for each step (paper), but a share would leave before both peers' accepts are heard. |
| Let all rows search at once, and refine their gaps level by level | It saves about a quarter of the remaining steps for 4% more comparisons, and needs new bounds on room (paper). |
| Five variables in the gates' second round | A product takes 0 to 8% less without sockets, about 3% on average, for up to 3.2% more bytes (timed side by side). Sockets would take part of that back. |
| A third round of that proof | It needs a new argument for its masks, and two more flights. |
| Link-time optimisation | It was not tried. The release build takes 40 minutes of processor time already, and the replay gained 1.4%. |
| Prefetching moved words into the first-level cache | It gained 1 to 9% (timed side by side), which is about the noise. |
| A random vector that is a product of two short ones, in place of AES | Two look-ups and a product cost what a block of AES does (paper). |
| Tiles, so that a chunk's shuffle stays in the cache | They would save 10 to 20% of a move (paper), for a second level of counts in stored data. |
| Faster kernels for a stored move's lists | Reading them is under 8% of such a move (timed). |
