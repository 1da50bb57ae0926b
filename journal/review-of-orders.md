# A review of stored orders and the seeds of merges

A model that had written none of it read "Stored orders" and "The seeds" in `docs/shuffle.md` against the code. It found no break.
This is a reading with tests, not a proof. The planner's choice of an order was not read.

| tried | outcome |
| --- | --- |
| Two rows with one place, through folded wires: repeated, complemented, public or constant bits of a key | Still a permutation. Now tested, for the counting sort and the compaction. |
| The same, through a false stored product | Merges make those, and no hospital supplies one. |
| Learn how many rows a compaction keeps, also if more are kept than fit | What it opens has one distribution. Now tested. |
| Two keys under one permutation | The name covers the shape and the key's wires. Further moves under that name open nothing. |
| Learn a pass from its reuse, or cancel an error of the way there on the way back | Each move has its own masks and proof. Now tested on shares: no word repeats, and each altered message is caught. |
| Hide an error in the padding of a slot on the way back | The proof weighs every row of the result, padding too. |
| A hospital names a folder of timelines, so that its salts pass for secret, or declares orders in its sizes | `check_manifest` derives both itself. |
| A job that shuffles with an upload's salts alone | It is refused, which now has a test. Real workers tried it again for 42 s, and the error then blamed a link. No merge makes such a job. |
| A hospital and a party work out a part's salts from its resharing | They can learn a stream, but not the seed behind it. |
| The same seeds for other rows, by having a part made twice | The part's commitments are in the job's id. |
| Parts without end | The first part has secret salts, which ends it. |
| Bits in the planes that a shared column leaves unused | The batch's check covers every plane that no field names. |
| A released schema with further indexes, which now has another layout | Its data is read by its recorded layout. Its merges now cost more, which is an upgrade step. |
| A merge with more tasks than the 2^18 attempts of a job | Far from it: see below. |

Tasks, and gates in units of 10^12, from `merge_costs` for 18 hospitals with indexes added to `encounters`:

| rows | orders | first load | night |
| --- | --- | --- | --- |
| 75 million | 0 | 2,215; 1.7 | 1,036; 0.5 |
| | 3 | 4,428; 2.3 | 3,176; 1.2 |
| | 8 | 5,170; 2.9 | 3,918; 1.8 |
| 1 billion | 0 | 36,775; 25.8 | 15,784; 8.0 |
| | 8 | 62,394; 45.5 | 41,411; 27.7 |

## The line of pairs

Another model read `operators/src/segments/pairs.rs` against its argument. A group of `s` sources and `n` probes takes `s (n + 1)` places, which the line has room for. The total that decides an overflow is added in enough bits for
every pair, and an overflow clears both the copies and the sources. The way back through a compaction takes any flags. It found no flaw, by reading alone.
