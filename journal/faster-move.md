# A faster move, proved in two rounds

**Problem.** A move of a shuffle took 16 flights, and a shuffle has six moves. Its proof stored several vectors of 8 bytes a row, scattered one of
them at random, and halved them six times. Picks, which share its kernels, took a sixth of the processor time of a query that sorts.

## What we chose

[docs/shuffle.md](../docs/shuffle.md#the-proof-of-a-move) has the protocol and its argument. The statement is the same as before.

- **A move is a list of destinations, not of sources.** The random vector is a stream of AES, so the vector `M' r` is AES of each row's destination, and is made in order.
  A slot's padding is now zeros. It is dropped before anything is compared.
- **A round shares out a table of inner products**, of 8 by 8 pieces, and folds eight pieces at once. No vector is stored before it has been folded to a byte a row.
- **The masks are one more piece of the second round**, as in the gates' proof, and that round has 16 pieces. So there are two rounds, where a first prototype had four and no masks.
- The two shares are moved in one pass, a long plane is sent without being copied into a longer message, and moved planes are written by streaming stores.

| | before | now |
| --- | --- | --- |
| flights of a move | 16 | 6 |
| the witness sends, in bits a row for both proofs | 2 | 1 |
| a mover's proof, in bytes | 178 | 2,842 |
| memory claimed beside the planes, in bytes a row | 64 | 16 |
| chance that a false move passes, times 2^64 | 16 | 6 |

On a quiet 8-core EPYC at 15 million encounters, the moves' kernels are now about 3% of the busy time of the sorting queries. We have no clean timing of the move by itself, before and after: the
same runs had other changes. There, `top_drugs_after_diagnosis` went from 1,485 rounds to 1,305.

A counting sort opens each row's number, and made a list of those numbers one bit at a time, in twenty passes over 4 bytes a row. That was 3.5% of the busy time of five expensive queries. It is now one pass.

## Rejected on paper

- **Proving a move behind the gates**, which would make it one flight. It would save 25 more flights of a sort's 400 or more, and give up the simple rule that no move begins before the last is verified.
- **One round of 64 by 64 pieces**, for four flights. It takes 64 products a row, where two rounds take 10.

## A second review

A model that had not written the proof read `docs/shuffle.md` against `mpc/src/rows/{proof,permute}.rs` and `bits/src/rows/vector.rs`. It looked for two uses of one label, for a pad that a
lying partner can make a mover use twice, for a round that the masks do not cover, for a polynomial of higher degree than the bound assumes, and for a challenge that is known before the message that it tests is fixed.
It found none. That was by reading; the tests of cheating in `mpc/tests/shuffle.rs` alter every message of a move.
