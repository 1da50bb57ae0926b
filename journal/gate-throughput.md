# What a verified product costs, and where the time goes

**Problem.** A full-size query is tens of billions of products on all cores at once, so the time of one
product, through `Program::run`, is most of the wait.

The proof has since changed ([one-proof](one-proof.md)); the figures here are from before.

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

- **The proof keeps references to the operands, not a copy.** Our first prototype wrote a transcript of 5 bits a gate.
  Planes are immutable and counted, so a segment just holds on to them, and the masks are made again from the key.
- **A complemented factor is a flag.** It changes only the one term that a party computes alone, so the proof's
  kernels never see it and no complemented plane is ever made.
- **AES comes from the `aes` crate**, which picks VAES at run time: 8.5 ps a bit, counters included. Two of its
  helpers were not inlined (4% of all time) until `bits` was built as one codegen unit: scan 925 to 875,
  comparisons 748 to 703.
- **A slice of whole lines shares its parent's memory**, if it is at least a quarter of it. Counting halves its
  planes by slicing: 907 to 851 with 8 at once (with the change above, and a cheaper last fold).
- **A prefix XOR carries between words in a bit mask**, not through memory: 15.1 to 9.0 ps a bit, in cache.
- **Nodes kept freed memory** for a while, until that took too much of it (`full-size.md`). With 6 s of rest between runs, the kernel's part of a product was
  38, 97, 17 and 280 ps with the allocator's default, and 69, 38, 31 and 24 when it kept memory for a minute.
- **Gates share a message up to 128 KB.** This rests on a paper estimate (system calls and two wake-ups for a 4 KB
  plane); we have no measurement with and without.
- **Proofs run at a lower priority than gates, and a segment ends where the rounds turn small.** All tasks of a
  stage reach the top of their trees together, and then every core waits for the network; proofs can fill that time.
  It also leaves a small last proof, of 5 flights. The evidence is weak. Nine attempts at the `cohort` circuit,
  started together on four cores, gave these medians of seven, in billions of products a second, in two series:

  | neither | early segments | and priority 6 lower | and 12 lower |
  | --- | --- | --- | --- |
  | 1.90, 1.95 | 1.97, 1.84 | 2.17, 1.93 | 2.07, 2.05 |

  Two more series, when the machine was busier, showed no difference (all between 1.42 and 1.63). It should be
  measured again on a quiet machine at full size.

## In a real worker

A sorting query on 200,000 encounters, with TLS and 5 ms a flight, cost a worker 8.7 s of processor for 808 MB sent:
1.34 ns a bit. Proof threads took 46%, the gates' thread 42% (sending included), and the threads that receive 10%.

Memory is the limit more than arithmetic is. An XOR of cold planes took 17 ps a bit on a calm machine and 44 while a
full-size load ran beside it, and the count went from about 830 to 1,500. What is left to gain is therefore in
passes over memory. Not tried: folding the XOR that follows a gate into its message (the grouped counts of the dearest
queries write 3 to 4.5 XOR planes for each product), and letting a received message be the plane, without a copy.

## What did not work

| guess | scan | comparisons |
| --- | --- | --- |
| before | 918, 950 | 785, 789 |
| each thread reuses the planes that it dropped last, which should still be in its cache | 955, 936 | 792, 778 |
| and linear steps prefetch 4 KB ahead | 926, 924 | 764, 732 |

We were sure of the first: alone, an XOR takes 4.2 ps a bit in the second-level cache and 16.8 from memory. It
seems to be the operands that are cold, not the result: they were made a round earlier, and the core has run other
attempts since. The prefetch's small gain did not come back in later runs with 4 and 6 attempts at once, and both were
removed. In the proof's folds, prefetching does pay (65 to 37 ps a product for one pass over cold operands), and none of
six other patterns beat the simplest by more than the noise.
