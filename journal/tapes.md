# Tapes: every address and message fixed before the run

**Problem.** A bit cost a party 1.0 to 2.0 ns of processor, and this protocol's limit is about 0.33 with AVX-512. A fifth went to the allocator and to
bookkeeping that every task did again, and a third to sockets, copies and wake-ups. A prototype that compiled each stage to a static tape ran at 0.55.
The goal was half of e31de846's time. **We missed it by far: 0.95 on 32 cores with AVX2, and 0.8 to 1.0 on four with AVX-512.** The wait fell by a fifth, mostly through
[fewer flights](joined-rounds.md) and [the faster move](faster-move.md).

## What we built

- A worker compiles each stage once, in about 170 ns a step: 1 to 60 ms a query, and 230 for `kaplan_meier`. The same tape gives bytes, flights and memory, so the counter that
  imitated the protocol is gone. So are the sweeps, the proofs' threads, the `Gates` trait, and the steps that released values.
- Values lie in slabs of 4 MiB. Inputs, outputs and received messages stay planes of their own, so nothing is copied in or out, and the arena needs no `unsafe`.
- A proof takes one step in each later round. Its messages are as they were, which kept the tests of cheating. We did not put them into the gates' frames: counted, that saves two writes of eight in a segment.
- A segment ends only with a round. Flights in which gates wait for proofs are now counted in `rounds`; before, they were hidden.
- Five turns for each core, as in ed4d51c; a thread keeps its turn while nobody needs it; messages of 256 KB; one wake-up for a round's messages.
- The transposition of rows divided at run time, since a loop was not unrolled. It now shares the proof's, with constant shifts.
- Kernels for NEON and PMULL. The tests of `bits` pass under `qemu-aarch64`, built with Rust 1.94. No ARM machine has run or timed them, and CI does not build them.

## The whole

32 cores of Zen 3, **which has no AVX-512**, that ran nothing else. 30 million encounters, the analysts' 30 queries, the default policy, two workers and 11 GiB a party, 5 ms each way.
Three runs of each in turn, from a copy of one store, with the 30 answers checked. 6d3092dd has the faster move and short stages too.

| | e31de846 | 6d3092dd | ratio of medians | goal |
| --- | --- | --- | --- | --- |
| ns a bit, each query alone | 1.78, 1.77, 1.79 | 1.69, 1.67, 1.72 | 0.95 | 0.5 |
| the same in `polypharmacy`, which sorts | 2.77, 2.71, 2.75 | 3.14, 3.06, 3.19 | **1.14** | 0.55 |
| the same in a merge, by the bytes on loopback | 1.85, 1.91, 1.85 | 1.67, 1.62, 1.73 | 0.90 | 0.55 |
| flights, geometric mean | 246.5 | 159.6 | 0.65 | 0.7 |
| a count of patients, ms | 351, 352, 350 | 255, 254, 254 | 0.72 | 0.65 |
| `SELECT 1`, ms | 57, 57, 56 | 54, 54, 59 | 0.95 | 0.65 |
| wait, geometric mean, s | 2.90, 2.90, 2.94 | 2.37, 2.36, 2.36 | 0.81 | |
| wait, p95 by weight, s | 11.1, 11.0, 11.0 | 9.8, 9.4, 9.7 | 0.88 | |
| `polypharmacy`, s | 9.8, 9.6, 9.7 | 5.7, 5.5, 5.7 | 0.58 | |
| eight middling queries at once, s | 18.7, 18.7, 18.5 | 16.3, 15.5, 17.1 | 0.87 | |
| resident after those, all nodes, GiB | 24.7, 24.2, 22.6 | 29.4, 29.3, 31.1 | **1.21** | |
| a merge of one new row, s | 54, 49, 56 | 47, 41, 43 | 0.80 | |

The eight at once send 6.0 Gbit/s a party, where 8.5 was the goal. They keep 27 of the 32 cores busy. The sort takes as much processor time as before, for 11% fewer bits. It now keeps 21 cores busy
and not 12, and on this machine a bit costs half as much again when all are busy.

## Each change by itself

Nanoseconds a bit, in all of a party's processes. Four cores of Zen 5 on a loaded machine, 4 million encounters, three runs in turn.

| | eight cheap queries | three middling | `polypharmacy` |
| --- | --- | --- | --- |
| e31de846 | 1.54, 1.30, 1.36 | 1.03, 0.92, 0.96 | 1.69, 1.59, 1.63 |
| the faster move and short stages (a0ad5727), which take 23% of the sort's bits | 1.29, 1.56, 1.47 | 0.92, 1.02, 1.04 | 1.94, 2.16, 2.00 |
| and tapes | 1.16, 1.38, 1.21 | 0.67, 0.92, 0.81 | 1.74, 1.98, 1.72 |
| and joined rounds (1883ac81) | 1.18, 1.36, 1.27 | 0.77, 0.89, 0.78 | 1.51, 1.65, 1.92 |

Turns, messages, wake-ups and the transposition were timed only together: 1883ac81 against 6d3092dd, on the 32 cores, at 12 million encounters. The eight middling queries went from
7.8, 8.2 and 8.1 s to 6.9, 7.0 and 7.0, with 25.7 cores busy and not 23.3, and 0.18 ns a bit in the kernel and not 0.23. `polypharmacy` went from 1.97, 2.11 and 1.82 ns of user time to 1.79, 1.86 and 1.79.

## Cost against limit

Picoseconds a bit on Zen 5, from one profile each: before, and after. "Before" is e31de846 at 12 million encounters on eight cores. "After" is 1883ac81 at 4 million on four, at a calmer moment
than the runs above. So compare the shares, and take the gain from the table above.

| | cheap | middling | sort | limit |
| --- | --- | --- | --- | --- |
| proofs (after: their kernels alone) | 290, 210 | 265, 195 | 270, 275 | 180 |
| linear, gate and move kernels | 85, 105 | 105, 125 | 575, 460 | 90 |
| AES | 9, 10 | 10, 10 | 14, 20 | 9 |
| allocator, reference counts | 135, 45 | 105, 20 | 120, 70 | 0 |
| bookkeeping (after: with making tapes, clearing slabs, and the rest of the proofs) | 70, 100 | 115, 75 | 235, 125 | 0 |
| copies | 70, 20 | 90, 15 | 95, 40 | 8 |
| TLS | 70, 55 | 45, 45 | 55, 50 | 24 |
| socket calls | 155, 100 | 120, 75 | 150, 110 | 24 |
| wake-ups | 145, 60 | 75, 25 | 130, 55 | 0 |
| page faults | 8, 50 | 20, 15 | 8, 50 | 0 |
| control, store, planner | 290, 275 | 130, 110 | 370, 300 | |
| all | 1,330, 1,030 | 1,080, 710 | 2,020, 1,560 | 335 |

## What failed

- **Our wrong guess: that the 32 cores waited for memory**, and missed the sweeps. We built tiles into the tape (0fcf85f1), with streaming writes for what outlives them. In the `throughput` example, 12 attempts at once,
  user time a product was 1,167, 726 and 1,078 ps for a count, a scan and sums without tiles, and 1,150, 777 and 1,098 with them (medians of three). Tiles four times larger or smaller changed nothing, and the old sweeps
  took 1,139, 789 and 1,117. We took them out again. Only then did we look at the processor, and find that it has no AVX-512. We have no profile from it.
- **AVX2 is bound by the carry-less product.** With gates and proofs held to AVX2 on Zen 5, a product of a count takes 592 ps and not 417, and the proof's kernels are half of the time. Its two grids take 0.9 and 1.1 ns for each
  multiplication, where the processor needs 0.7. Better kernels could thus save about a tenth, so we left them. Only a proof with fewer multiplications would save more.
- Clearing slabs by `memset`, and prefetching the operands of XORs: both within the noise.
- A third round in the proof (on paper). It would save two thirds of the second round's multiplications, but needs a third pass over the gates, which costs as much, and two more flights.
- Six variables in the second round (on paper): 6% of the gates' time with AVX2, for 1.3% more bytes. Bytes run out first between real sites.

## Not done

A worker still has a thread for each attempt and each incoming connection. Its claims are what the tapes say, but the allocator keeps freed slabs and messages, up to the worker's allowance.
