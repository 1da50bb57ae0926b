# The proof of the gates: from 14 flights to 7, or 5

This is the first design of the proof. [one-proof](one-proof.md) has what replaced its rounds, pads and masks.

**Problem.** Nothing may be opened until the last task's proof has ended, so that proof's flights are in
every query's wait. Our first prototype of the proof (one thread, no network) took 14 one-way flights for 2^26
gates: 70 ms at 5 ms a flight, in a query whose gates should take about 750.

## What we changed

| change | flights saved | price |
| --- | --- | --- |
| One last round of up to 8 variables, with the rest of the vector sent in the clear (masked), in place of several rounds of 4 | 4 at this size | a full segment's proof is 28 KB, not 8 KB |
| The masks are one more row of the last round, not a round of their own | 2 | none |
| Pads depend on the challenges that the prover received, so it echoes nothing and the right verifier opens early | 1 | none |
| Up to 2^23 products, no round for the tiles | 2 more | eight times the rows in the last round |

Measured by the `throughput` example, all bytes of an attempt come to 1.007 to 1.010 bits a product, so
proofs, padding and the handshake add at most 1%. We took that price: bytes are the second number, waiting the first.

The third change came from asking why the right verifier had to wait at all. It waited for the prover's echo,
because a left verifier who gives the prover false challenges learns from the right one's opening. Making such
a lie scramble the pads removes the reason; `docs/protocol.md` has the argument. It had a second gain that we
had not looked for: both verifiers now finish reading the gates in the same pass over memory as the prover's
first round.

## Rejected

- **Fiat-Shamir**, which would make it one flight. In a 64-bit field a cheat can search offline for a lucky
  challenge. A 128-bit field would double every fold (on paper).
- **Three flights for tiny proofs**, by treating each bit as a field element from the start. It saves 10 ms once
  per query, and would be a third path through the most delicate code.

## The soundness sum counts attempts, not proofs

We first meant to cap the number of proofs. But all segments of an attempt must pass, so cheating in more of
them never helps; what a cheat can repeat is the attempt, by posing as a crash after unlucky challenges. One
attempt errs with probability 35/2^64, and a job may make 2^18.

A slip that we caught while writing the argument down: a challenge of zero would remove the masks, and the first
code replaced 0 by 1. That doubles the chance of one value and costs the bound a bit. Zeros are now skipped.

## Sums of products, and short planes

A sum of products is one bit on the wire only if its products share their proof weights, and weights belong to
pages of 32,768 bits. Padding every plane to a page would have made the top of a scan tree (planes of 1 to 100
bits) cost as much as its bottom. So all short products of a round are packed into one gate, and a short sum
pays one bit for each product. That wastes at most one page a round, and under 4 KB for each term of a short sum.
Packing short sums by their number of terms would keep the single bit, but pads once for each different number.
