# One proof for three roles

**Problem.** At full size the processors are the limit, and the proof of the gates took 39% of them. A party was a
prover and two verifiers, each with challenges of its own. For a page of products it folded 14 planes into field
elements, made both gate masks again, and read the operands from memory three times (13 bits a product, by count).

**How measured.** On 8 vCPUs of a 32-vCPU Xeon whose other cores were overloaded with compilers, so memory and
sibling threads were busy, as they are under a full-size query. Versions were alternated; repeats differ by 5 to 25%.
Figures are picoseconds of processor time for one party and one product. *Kernels* means the two passes alone, on
8 threads, over planes that are in cache (hot) or in memory (cold).

## What we chose

`docs/protocol.md` has the result and its argument. It came in three steps, each of which removes work.

1. **The same weights and first challenge for all three proofs.** Then a fold serves all of a party's roles. The price is a
   coin, which needs a hash from the right verifier; that replaces the pads that depended on the challenges.
2. **One product in place of two.** `(a + c)(b + d)`, summed over the parties, is the six cross terms, and the other
   three terms have two holders each. A party XORs its shares *before* it folds: 2 folds, not 14. The claim uses
   both shares of the result, so no mask is made again.
3. **Two rounds in place of three.** With half the operands, one round of 7 variables became cheaper than a round
   for the tiles and a third pass (on paper). Every proof now takes 5 flights, where a large one took 7.

A position is now a line of the page, so the first pass transposes nothing. Last, **products with a common factor share
a row** of the second round. On the nine cohort queries that leaves 62 to 91% of the rows, and about half in a sort.
Joining only neighbours in the program would leave 78 to 96%.

The `throughput` example, 8 attempts at once, 5 ms a flight; the time of the proof's threads, in two runs:

| circuit | before | steps 1 to 3 | with families | bits a product, before and after |
| --- | --- | --- | --- | --- |
| scan | 820, 782 | 489, 530 | 286, 325 | 0.614, 0.613 |
| cohort | 801, 735 | | 450, 422 | 0.847, 0.852 |
| comparisons, which share no factor | 918, 851 | 627 | 611, 609 | 1.007, 1.022 |
| scan on AVX2 with VPCLMULQDQ | 1,250, 1,235 | | 442, 418 | |

(The middle column is from an earlier series, in which "before" was 909 and 832 for the scan.)

On real networks, with TLS, by the samples of the proof's threads. These are for each *bit sent*, which is 1.1 to 1.3 products.

| query | encounters, cores | from | to | the change |
| --- | --- | --- | --- | --- |
| `comorbidity` | 15 million, 8 | 1,040 | 670 | steps 1 to 3; one profile each |
| `comorbidity` | 7 million, 4 | 650, 500 | 560, 480 | families, under a later planner and engine |
| `drug_after_diagnosis` | 7 million, 4 | 810, 680 | 650, 640 | the same |

So families gain less there than in the scan, and little more than the noise. Nothing here was measured at full size.

**The price is bytes**: a full segment's proof is up to 90 KB, not 28, or 2.2% of its gates. Families win part of that back.

**We missed the goal of 300**, except in scans. The kernels take about 75 + 130 hot, and 190 + 210 cold. So half is
memory: a product reads 6 bits in the first pass and 4 in the second, and each cold bit costs about 20 even when fetched ahead.

## A hole that we caught while writing the argument

A party sees one opening, and can learn one bit about another from a verdict. With one row of masks, the first would
have unmasked the second. Two rows are enough only if the two challenges differ in their last coordinate. A party knows both
keys and contributes to both, so it could have found a collision in 2^32 tries. The key's number is now part of that coordinate.

The 10,000 forgeries on real nodes (`docs/security.md`) were run again on the new messages, and released nothing wrong.

## What did not work

We were sure that the waiting for memory could be hidden behind the arithmetic. In a toy loop it can: fetching took 12,
arithmetic 12, and both 15. In the kernels the two mostly add up, and we do not know why.

| cold kernels, first pass + second, in one series | |
| --- | --- |
| no prefetch | 323 + 307 |
| every line, page by page | 258 + 243 |
| **every line, four pages side by side** | **235 + 221** |
| every second line, to wake the hardware's prefetcher | 385 + 311 |
| an ordinary load of every fourth line | 567 + 495 |

| in other series | tried | as it is |
| --- | --- | --- |
| the next product's pages in one burst | 253 + 257 | 175 + 203 |
| the non-temporal hint | 410 + 336 | 175 + 203 |
| 2 or 17 products ahead, not 9 | 226 + 241, 216 + 221 | 175 + 203 |
| a rate that falls as the lead grows (the best of five) | 204 + 236 | 212 + 248 |
| the grid's XORs fused into its products | 183 + 214, 208 + 226 | 190 + 213, 179 + 215 |
| both openings in one pass over a group (hot, second pass) | 167, 156 | 149, 142 |
| 6 variables in the second round: 3.4% of bytes | 219 + 203, 216 + 196 | 195 + 218, 222 + 211 |
| 7 in the first and 6 in the second: the same bytes | 233 + 140, 259 + 158 | 203 + 207, 226 + 216 |

The last gains perhaps 7%, but doubles the page, and a product has only about 8 pages on average. Our first families
sent every row through the sum, which cost the second pass about 25 when hot; a lone product now skips it.

## Rejected on paper

- **The first round while the gate's operands are hot.** It needs the weights, and a prover who knows them before it sends
  the gate can choose errors that cancel.
- **Verifiers that fold at the gate**, with secret challenges. It brings back six folds to save four bits of memory.
- **Masks made again in place of reading the party's own result.** Two AES streams cost what one cold bit does.
- **The gate writes `u`, `v` and its two targets** in place of keeping four operands. That reads 7 bits and not 10, but writes
  four planes even when the operands are kept anyway. It is the next thing to try, for factors that only the proof keeps.
- **A third coin in place of the second row of masks.** Two more flights at the end of every query.
