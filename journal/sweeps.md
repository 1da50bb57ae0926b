# Sweeps: a round's steps, one tile at a time

**Problem.** At full size a query cost a party 2.0 to 2.5 ns of processor for each bit that it sent, and we wanted 0.9.
We missed that. With [the new proof](one-proof.md) the two dearest queries take about 1.4 on half the cores of a quiet
machine. What helped the wait most was no kernel, but room in memory: see the last part.

**How measured.** Real networks with TLS and 5 ms a flight, held to a few cores so that each core has as many chunks as at
full size. The Xeon (Emerald Rapids, AVX-512) was shared, at a load of 80 to 300, and repeats differ by 10%. The EPYC (AVX2)
ran nothing else, and repeats still differ by up to 10%. Nothing here was run at 75 million rows.

## Where the time went

In `comorbidity` on the Xeon, `perf` gave the free steps about 30% of all time, proofs 30%, the clearing of new pages 8%,
and copies of messages 6%. A test in C gave these nanoseconds for a line of 64 bytes that is in no cache:

| | read | write | streaming write | first touch of its page |
| --- | --- | --- | --- | --- |
| busy machine | 11 | 23 | 5 | 88 |
| calmer | 6 | 12 | 5 | 173 |

So a write costs two reads, and a streaming write less than one.

## What we built

- **Sweeps** (`mpc/src/sweep`). Steps on long planes are put off until their round ends, and then run together on tiles of
  2 to 16 KB, gates included. Only what the proof or a later step needs is written out, by streaming writes. It is decided
  while the program runs and not by the compiler, so that the plain implementation stays a simple check on it.
- **A received message is the plane.** The reader streams it to aligned memory, and nothing copies it again.
- **Counters pair rows that are 512 apart**, and not the two halves of a plane, which no tile holds both of. And the one bit
  that they want of their running sums is taken at once, so the sums are never written.
- **Zips and unzips of bits** take about 9 instructions a line and not 21, by a byte map and a byte shuffle.
- **A worker keeps freed memory while it is within its allowance** (`trefoil/src/serve/memory.rs`). Keeping it for a fixed
  time had [no bound](full-size.md).
- **A long plane has its count of references apart.** In front of 128 KB, it asked the allocator for the next size up.

Xeon, 15 million encounters on 8 cores, before the stored orders. Seconds of wait, then of user and kernel time:

| | comorbidity | drug_after_diagnosis |
| --- | --- | --- |
| before | 6.79; 39.1 + 11.1 | 2.93; 17.3 + 3.5 |
| the new proof, messages as planes, the counters' changes | 5.08; 30.2 + 6.4 | 2.28; 14.0 + 2.5 |
| and sweeps, two runs | 4.84, 4.80; 28.5 + 6.5, 27.8 + 6.8 | 2.32, 2.35; 14.4 + 2.6, 14.3 + 2.8 |
| and freed memory kept | 4.24; 26.9 + 3.7 | 2.36; 14.5 + 2.3 |

Then, with the stored orders, 7 million encounters on 4 cores: joining stored planes inside a sweep, vector parities and the
long planes' size took `cost_by_exposure` from 2.48 and 2.39 s to 2.24 and 2.06. A change to the proof is in that too,
but the gates' threads fell from 44% to 39% of the cores while the proofs' fell by one point.

## Our wrong guess: that fusing would halve the time

In one process on the Xeon, sweeps took the gates' threads from 950 to about 680 ps a product in a count, and from 860 to
about 550 in grouped sums. In a scan they went from 820 to 770. **On the EPYC all of the list above gained 2% of the nine queries'
processor time, which is within the noise** (the first two rows below). The proof needs both shares of both factors of every
product, so four planes are written whatever is fused, and a scan has few other steps.

These made no difference that we could tell from the noise: prefetching none, 4 or all lines of a tile; tiles of 16 to 512
lines; messages of 31 or 500 KB, the latter with writes of 64 KB; proofs 0 or 14 steps lower in priority; and two of the
allocator's options for full pages.

What is left in `cost_by_exposure`, in per cent of the busy time on the Xeon: proofs 31, sweeps' kernels 16, the bookkeeping of
17,000 steps a chunk with their allocations 16, receiving 9, system calls and wake-ups in the gates' threads 7, copying and
encrypting to send 6, and steps on whole planes 6. We did not write our own TLS records, which on paper would save 5%, because
a reviewer would have to check them. Planning took 9 to 62 ms a query on a free core, so we left it.

## Room for the planes, and for a whole stage

Counting from the graphs at 75 million rows showed two things that no small network does.

- The nine queries read 4,560 MiB of stored planes in each party, and the caches held 3,072.
- A task of `cost_by_exposure` claimed 103 MiB, most of it for gates not yet proved. Its 73 tasks did not fit in 6,144 MiB, so
  the last of them ran after the others, and waited for the same 101 rounds again. So did those of `comorbidity`.

EPYC, 30 million encounters on 16 cores, with half the memory. Sizes are given doubled, as at full size. Each figure is
the mean of two runs of the query. Memory is the sum of the nodes' own peaks over all nine queries, as measured at half size.

| | cache + work, MiB | unproved pages | comorbidity, s (processor s) | cost_by_exposure | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| before, with the new proof | 3,072 + 6,144 | 3,072 | 2.21 (21.8) | 2.83 (28.3) | 18,308 |
| with the list above | 3,072 + 6,144 | 3,072 | 2.19 (21.4) | 2.79 (27.8) | 19,332 |
| | 4,608 + 7,680 | 3,072 | 1.65 (20.1) | 2.87 (27.4) | 23,510 |
| | 4,608 + 7,680 | 2,048 | 1.66 (19.6) | 2.30 (26.4) | 23,428 |
| the same again | 4,608 + 7,680 | 2,048 | 1.57 (17.9) | 2.29 (25.7) | 22,892 |
| | 4,608 + 7,680 | 1,024 | 1.53 (16.2) | 2.23 (22.8) | 21,333 |
| | 4,608 + 4,608 | 1,024 | 1.57 (17.3) | 2.80 (23.4) | 20,927 |

With 1,024 the gates wait for every proof, and `feasibility` took 0.72 s and not 0.65. We chose 2,048, and 11 GiB a party of
which 5/12 are cache: 4,693 + 6,571 MiB. That is the least that holds both by our count, and was not itself run. The larger cache
alone showed no clear gain.

**Not solved.** A worker holds a good deal more than its tasks claim. We guess at the allocator's pages of 4 MB, of which each thread
has some for each size. A sweep also keeps its operands until it ends, which the claim does not count. So in a dear query a worker is
over its allowance, gives its free memory back, and the kernel's time was as high as before. Doubling the last column suggests 43 GB
at full size, of the 48 allowed. It was 51,611 MiB in the busiest hour: [huge-pages](huge-pages.md) goes on from there.
