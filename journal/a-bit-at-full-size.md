# What a bit costs in the hour's queries, and what we took off

**Problem.** At 75 million rows a query of `held-out-6` waited 2.3 ns of a core for each bit of each party, where a scan of 8 million rows takes 0.85. The goal was 1.0, and nobody had a profile.
**We took about 9% off with AVX2, and missed the goal.** Nothing here was timed at full size, or on Zen 3.

## How it was measured

A *replica* has a quarter of everything: 15 million encounters, 8 virtual cores, 7,000 MiB and two workers a party, 5 ms each way, and the guarded policy. The processor is a Xeon (Emerald Rapids), whose other 24 cores were overloaded.
The hour is timed on Zen 3, so a preloaded library hid AVX-512 and GFNI from every crate and from the C library. That gives Zen 3's code, but not its caches, and its carry-less products are half as fast as these.
Repeats differ by up to 15%. So a change's gain is read from profiles, against the first round of the gates' proof, which did not change; or from two builds that ran side by side.

## Where the time went

The 60 queries, one at a time, took 487 s and **1.51 ns a bit**, with 15% of the cores idle (measured, at f97a855a). Scans took 1.0 to 1.3, sorts 1.3 to 1.7, and queries of several stored moves up to 2.4.

| | ps a bit (measured) | limit (paper, and rough) | what the limit allows for |
| --- | --- | --- | --- |
| the gates' proof: first round; folds; second grid and openings; the rest | 158; 120; 98; 15 | 75; 80; 70; 0 | its vector instructions, at 5 a nanosecond, for 1.3 products |
| free steps | 166 | 60 | 30 bits read or written in the second-level cache |
| gates and their masks | 65 | 35 | six bits of memory, and two of AES |
| TLS's cipher | 93 | 40 | AES-GCM with VAES, at both ends |
| sending and receiving, beside the cipher | 165 | 45 | three copies |
| moves: their proof; scattering; their lists; the rest | 116; 68; 30; 20 | 95 in all | as in [shorter-sorts](shorter-sorts.md) |
| a sort's picks and lists | 108 | 45 | their transpositions |
| outputs between workers, and inputs | 105 | 15 | one copy |
| coordinators, planners, and workers' control | 115 | 0 | |
| tapes, page faults, checkpoints | 65 | 0 | |
| **all** | **1,506** | **560** | |

**There is no one cause, and no factor of 2.7 from the size.** The 0.85 was of Zen 4 with AVX-512, and the 2.3 counted idle cores on Zen 3. A scan took 1.6 on that machine [before](processor-time.md).
No symbol has over 7% of the profile. Page faults are 0.8%, and only one query wrote checkpoints. [The full-size profile](where-the-time-goes.md) came later, and is much the same.

## The whole

Twelve queries, four at a time, after a restart and two other queries. Each answer was compared with the old build's. The new build has every change below but the sessions.

| | old | new |
| --- | --- | --- |
| ns a bit, AVX2, three runs in turn | 1.49, 1.32, 1.33 | 1.28, 1.26, 1.20 |
| the median wait in those, s | 6.3, 5.3, 5.1 | 4.1, 3.9, 3.8 |
| the unchanged kernel's part of the profile, per cent | 7.1, 7.8, 7.9 | 8.5, 8.6, 8.8 |
| ns a bit, AVX-512, one run | 1.01 | 0.99 |
| the median wait in that, s | 4.2 | 3.3 |

The first old run had twice the kernel's time of the others, so we leave it out of the 9%. These twelve move fewer rows than the hour does: moves are 13% of them, and 18% of the hour.

## What each change gained

The figures are per cent of the old build's time in those runs, from two profiles of each.

| change | before | after |
| --- | --- | --- |
| **ring's AES-GCM**, where there is VAES but no AVX-512. [An earlier try](the-hour-at-full-size.md) saw no gain, in totals that varied by more than this | 5.7 | 3.0 |
| **A move's proof is a sumcheck**, of 27 and 243 points, where it had tables of 64 and 289. A row takes 4.4 products for those and not 10.3, and the openings are half as long. Its random vector is a product of two short ones, and not AES | 6.8 | 4.7 |
| **A mover scatters one share, and not two.** One of them adds the common share to its own. Masks are added as the planes are written. Words are made by interleaving bytes, in a third of the instructions | 3.5 | 2.2 |
| the same words in a sort's picks, with its lists | 3.9 | 3.7 |
| **Outputs are cut without copies, and a key stream is handed on by its key.** Two of a moved plane's three shares are such streams, so an exchange between workers carries a third of the bytes (counted). The figure includes all control | 7.8 | 6.6 |

`mpc/examples/moves.rs` times a move by itself, with both builds side by side. These are nanoseconds for a row and one of a shuffle's six moves, there and back.

| | 1 plane, old | new | 32 planes, old | new |
| --- | --- | --- | --- | --- |
| AVX2 | 13.8; 14.4 | 10.8; 11.8 | 23.5; 23.8 | 18.1; 18.3 |
| AVX-512 | 11.1; 11.8 | 9.0; 9.9 | 19.6; 19.8 | 16.0; 16.3 |

So a moved row now weighs 22 products, and not 28. A narrow move is still twice its limit: look-ups are 22% of it, its lists 24%, and scattering 14%.

Three changes are for the full size, and **their gains were not timed**:

- **Checkpoints name key streams too**, so those of a move are a third as large (counted). A full-size night wrote 280 GB, and waited for the disk for a sixth of its time.
- **Checkpoints have a CRC-64 in place of BLAKE3**, which took 7.6% of a load here. They guard only against accidents, since the record that holds them has no key.
- **The region's search passes over full groups of 64 words.** It read up to 10,000 words for a block, which was 0.9% of the full-size hour.

## Who gets a core

In the full-size hour a flight took 20 to 50 ms, a planner ran at a third of its speed, and the client was as slow. Six workers with five turns a core keep 150 threads ready on 32 cores, and niceness hardly tells them apart.

The replica got five large and sixteen cheap queries within 41 s, which kept it 85% busy. A thread beside the client measured how much other programs were slowed. Each row is one run. Three turns a worker are 2.3 a core here, and six are 4.5.

| turns a worker; sessions | the cheap queries' mean wait, s | the large ones' waits | another program is slowed by | ns a bit |
| --- | --- | --- | --- | --- |
| six; one for all, as before | 2.26 | 56, 17, 21, 6.4, 9.8 | 1.9 | 1.25 |
| six; one for each node | 2.25 | 56, 17, 19, 7.7, 9.3 | 1.4 | 1.25 |
| three; one for all | 2.12 | 61, 18, 26, 5.6, 13.7 | 1.9 | 1.31 |
| **three; one for each node** | 1.81 | 56, 15, 18, 5.5, 9.3 | 1.3 | 1.23 |

The waits follow the last column, which is the machine's drift, so only the cheap ones' fall of about 15% stands out. Four earlier runs, whose client shared a session with the machine's other work, gave 2.33 and 2.20 s with six turns, 2.31 with six for the leader and three for the others, and 1.86 with three and two.

- **Two turns a core**, for every job. That agrees with [the earlier try](the-hour-at-full-size.md), in which the waits fell by an eighth.
- **Each node that `dev up` starts has its own session.** Linux shares processors among sessions first, where `sched_autogroup_enabled` is set and no control group does. **This gains nothing where nodes have their own machines or services.**
  More niceness for gates would do the same, but would bring [X1842](bugs/X1842-merges-starve-beside-other-programs.md) back. The tests keep one session, or their many nodes would starve the tests that run in one process.

## What we did not do

| idea | why not |
| --- | --- |
| The move of halves, with a check by stored keys | It would take a narrow stored move from 65 ns a row to about 11 (paper). It needs a check across tasks, keys that live as long as a snapshot, a gigabyte for each order, and a review from outside. **It is the one large factor that is left.** |
| One proof for both moves of a pass | The witness lacks the dealt rows, so the proof would span two stages. |
| Fewer than six moves | Each party must lack a move on each side of an exchange, and each move is hidden from one party. |
| One round in a move's proof | It saves 5% of a narrow move's instructions, and sends 7 bits more for each row of a stored move (counted). |
| Keeping a stored move's lists in the cache | They are a fifth of a narrow move, and take 1.3 GB for each order and direction (counted). |
| Five variables in the gates' second round | It saves 2.1% here, and its 2.6% more bytes take 0.5% back (from the profile). Bytes run out first between real sites. |
| A third round there | It saves 3% (from the profile), for two more flights before every opening. |
| Folds by tables of sums of lines, in place of byte shuffles | They take half the instructions, but as many loads as Zen 3 can do in that time (counted). |
| Sorting only the keys | A sort by the same key already shares its comparisons, and its other columns are under a tenth of its bits (counted before). |
| Shorter time slices for urgent threads; `SCHED_BATCH` or `SCHED_IDLE` for the others | A test in C woke a thread 1.5 to 2.9 ms late with each, on cores that other programs filled. So we learnt nothing. |
| Letting each thin round, and not only a thin stage, pass without a turn | It saves a job that does not lead at most 0.3 s for 100 flights (paper). |
| Fewer flights; touching memory at the start | Not begun. Flights leave a cheap query's cores 30 to 70% idle when it is alone, but the median query's only a quarter. |
| Our own TLS records; link-time optimisation | 2% (from the profile), and 1.4% (measured before). |

## Wrong guesses

- We expected the kernel, memory and wake-ups to explain the size. The kernel is under a tenth.
- We expected look-ups to take a third of AES's time in a move's proof. They take about half, and the first loop, of 14 instructions a row, took more.
- We expected 17% from the changes above, and got 9.
