# Where a bit's time goes, and what we got back

**Problem.** [Tapes](tapes.md) left a bit at 1.7 ns on 32 cores of Zen 3, of which we had no profile. The goal was half. **We missed it again: about 0.9.**
A shuffle takes less than half of what it did, and a worker faults a seventh as often. A merge, a tiny query and the busiest hour were not timed.

## How measured

- *The network*: 32 cores of Zen 3 (AVX2, a virtual machine), 24 million encounters, two workers and 5.5 GiB a party, 5 ms each way. 38 of the analysts' queries, eight at once, under `perf record -a`.
  d4245a71 took 1.81, 1.84 and 1.64 ns a bit in the workers, and all changes below but the last two 1.58, 1.57 and 1.64. That is two starts of each, in turn; the first two figures share a start, and the second is the profiled one.
  The waits were 60, 61 and 56 s against 51, 52 and 56. So one pair of the two showed no gain.
- *The replay*: the wide stages of 13 queries, planned for 75 million rows, with three parties in one process and no sockets. On Zen 5 it ran on six cores of a busy machine, held to AVX2, and repeats differ by 5 to 10%.

## Cost against limit

Picoseconds a bit sent, on Zen 3, from one profile each. The limits are for one core at 3 GHz that multiplies 64 bits once a cycle, and moves 16 GB/s. A bit is 1.1 to 1.4 products.

| | before | after | limit |
| --- | --- | --- | --- |
| the proof's first round | 233 | 208 | 90 |
| its second round: grid and openings | 188 | 126 | 80 |
| its folds | 109 | 110 | 50 |
| XORs, zips and unzips | 151 | 175 | 80 |
| gates and their masks | 67 | 71 | 45 |
| following the tape, with clearing slabs | 62 | 29 | 0 |
| TLS's cipher | 84 | 84 | 40 |
| copies in user space: TLS and checkpoints | 79 | 81 | 10 |
| checkpoints' layout and hashes | 79 | 81 | 5 |
| moves | 44 | 43 | |
| the kernel: sockets, wake-ups, files, page faults | 461 | 278 | 50 |
| the rest, in parts under 10 each | 285 | 279 | |
| workers | 1,842 | 1,565 | 450 |
| coordinators and planners | 81 | 81 | |

Making tapes is under 2 ps a bit for most queries at full size, and planning about 5. Neither matters there. The imitated delay has no relay. A third of the cores were idle, and we did not find out why.

## What each change gained

| | by itself |
| --- | --- |
| **Six variables in the second round**, not seven | a row takes 123 ps and not 155 with AVX2, and 56 and not 72 with AVX-512. The queries send 1.1% more. Five would save 20 more, for about 3% more bytes |
| **The first round** skips the 64 points that nobody reads, and weighs two products of one gate at once | a lone product 77 ps and not 79; one of a pair 55 |
| Folds in registers, half a line at a time | nothing that we could tell from the noise on Zen 5 or Zen 3 |
| **One region for long blocks** (`bits/src/region.rs`) | 30 million faults in the network's run became 4.5, and the kernel's 380 to 460 ps became 280 to 300. Huge pages alone took 5 to 10% off the replay on Zen 5 |
| Slabs are not cleared, and a gate is one pass | following the tape: 46 ps to 12 on Zen 3. The steps that now write first got some of that |
| **A pass's counts are drawn once** for a worker, with the processor's population count; narrow rows skip part of the transposition | a shuffle of 128 chunks: 230 ns a row to 82 with 2 planes, and 280 to 122 with 40. Two queries that sort, on the network: 2.02 ns a bit to 1.69, in one run each |
| Only the excess goes back to the system, in whole huge pages | not timed |
| Checkpoints are laid out 16 stripes at a time, after K1401; the files are the same | on Zen 5, for three dear queries at full size: writing 1.59, 0.86 and 0.20 s to 0.84, 0.41 and 0.15; reading 3.95, 2.36 and 0.44 to 2.57, 1.14 and 0.28 |

**Why workers faulted.** mimalloc moves a long block off the start of its 64 KiB slice, so a plane of 128 KiB took 192, and a message of 256 took 320. A full cache can thus be half as large again as its account. We infer that a busy
worker was therefore over its allowance, gave everything back every two seconds, and faulted it in again. In these virtual machines a 4 KiB fault costs 60 ps a bit, five cold XORs; a huge page costs 4.
But a page that the host has taken back costs 280, so huge pages lose if memory keeps going back. That is why they were [off](huge-pages.md), and why they are on only in the region.

**Why sorts got dearer with size**, at least in part: every task of a pass drew the counts of the whole table, at seven bits a row. With 128 chunks that was more than half of a shuffle, and with 4 it is nothing.

## What failed

With all 32 cores of Zen 3 busy the replay took 1,160 to 1,230 ps at d4245a71 (and 1,070 once, on a box that waited for its host), and 1,090 to 1,180 with all of the above. The kernels' saving hardly shows there,
so we think that it waits for memory. By count, a bit reads 20 bits in free steps and gates, writes 7, and its proof reads 10 more.

| idea | Zen 3, all cores | Zen 5, six cores |
| --- | --- | --- |
| tiles again, as in 0fcf85f1, with huge pages | **1,010 to 1,060** against 1,090 to 1,150 | 570 to 610 against 480 to 530 |
| the same with operands found once for a sweep (081b82ff), larger tiles, or the next tile prefetched | unknown: the host starved that run | no better than without tiles |
| a result takes the block that was freed last | 1,080 to 1,130: noise | no change |
| prefetching the operands of XORs | 1,060 to 1,120: noise | |

So tiles gain 7% on one machine and lose 15% on the other, and stay out. They are the next thing to tune: by count they could halve what the free steps move.

On paper:

- A code with 5 points for 3 positions, in place of 3 for 2, would save a third of the first round, or 7% in all. Its pages would have 81 lines.
- Toom's method in the second round saves 20 ps, and a third round 30 for two more flights. Both need a new argument.
- Every hash of the first round's bits that uses XORs alone needs about six for each line, which costs what the carry-less product does.
- aws-lc has no AES-GCM for VAES without AVX-512, and `ring` has. That might save 40 ps on Zen 3, and lose some elsewhere.
