# What a verified product costs, and where the time goes

**Problem.** A full-size query is tens of billions of products on all cores at once, so the time of one
product, through `Program::run`, is most of the wait.

**How measured.** `cargo run --release -p trefoil-mpc --example throughput`: real circuits on 2^20 rows, three
parties in one process, no sockets or TLS. Figures are picoseconds of processor time for one party and one
product, on a shared 32-vCPU Xeon (Emerald Rapids) on which other work was running; repeats differ by about 5%.

| circuit | one attempt at a time | 32 at once, 5 ms a flight |
| --- | --- | --- |
| sums of 16 products (almost only the proof) | 258 | 374 |
| 16-bit comparisons | 541 | 752 |
| segmented scan of 32 planes | 678 | 969 |
| count of 96 planes | 730 | 1,077 |
| sort | 521 | 844 |

That is user time, of the first working version. On the first row, AVX2 takes 661 and the portable code 17,295.
The portable code is there to define the bytes and to keep any machine correct; ARM needs kernels of its own.

In the scan, with 32 at once: the proof's folds 19%, its grids 13%, AES 9%, and the "free" XORs and moves 26%.
We had expected the proof to dominate. But each product of a scan comes with 8.5 planes read and 5.2 written
by linear steps, twice over because a party holds two shares.

## Decisions

- **The proof keeps references to the operands, not a copy.** The probe wrote a transcript of 5 bits a gate.
  Planes are immutable and counted, so a segment just holds on to them, and the masks are made again from the key.
- **A complemented factor is a flag.** It changes only the one term that a party computes alone, so the proof's
  kernels never see it and no complemented plane is ever made.
- **AES comes from the `aes` crate**, which picks VAES at run time: 8.5 ps a bit, counters included. Two of its
  helpers were not inlined (4% of all time) until `bits` was built as one codegen unit: scan 925 to 875,
  comparisons 748 to 703.
- **A slice of whole lines shares its parent's memory**, if it is at least a quarter of it. Counting halves its
  planes by slicing: 907 to 851 with 8 at once (with the change above, and a cheaper last fold).

## What did not work

| guess | scan | comparisons |
| --- | --- | --- |
| before | 918, 950 | 785, 789 |
| each thread reuses the planes that it dropped last, which should still be in its cache | 955, 936 | 792, 778 |
| and linear steps prefetch 4 KB ahead | 926, 924 | 764, 732 |

We were sure of the first: alone, an XOR takes 4.2 ps a bit in the second-level cache and 16.8 from memory. It
seems to be the operands that are cold, not the result: they were made a round earlier, and the core has run other
attempts since. Neither gained anything with 4 attempts at once either, and both were removed.
