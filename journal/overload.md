# Overload, even shares, and merges that wait

## The problem

Short of processors, the network made its own load ([K1080](bugs/K1080-overload-made-more-load.md)). One researcher's script kept the others waiting ([K1081](bugs/K1081-one-researcher-kept-the-others-waiting.md)),
and uploads that were spread out each paid for a merge ([K1082](bugs/K1082-spread-uploads-each-paid-for-a-merge.md)).

## Overload

Two invariants: work belongs to the query and not to a connection; and a silence counts only if it is long beside the recent ones (`wire/src/peak.rs`). Longer fixed timeouts would have been simpler, and would slow every real failover.

The runs had 18 nodes on two cores of a shared machine, 90,000 encounters, the nine cohort queries and 5 ms, with control code at optimisation level 1. The best rate is that of a few clients in a closed loop, just before.
Each row is one run, and adds to the row above. The changes within a row were not measured apart.

| | offered | answered | of the best rate | plannings | bytes wasted | takeovers |
| --- | --- | --- | --- | --- | --- | --- |
| planning outlasts a connection; detectors adapt; at most 12 jobs ahead; a budget for doubling | 297 in 40 s | 275 | 47% | 442 | 1% | 3 |
| revocations on a standing connection; a slow party is no ground for a takeover | 324 in 40 s | 312, and the rest still waited at 200 s | 49% | 324 | 7% | 0 |
| admission by the measured slowdown; slower heartbeats; **clients moved to a third core** | 153 in 25 s | 153 | 71% | 153 | 4% | 0 |

The goal is 90%, and is missed. In the last run a query took the workers 0.92 core-seconds against 0.65 when calm, and the coordinators 0.20 against 0.14. We have not found where the workers' extra goes.
Suspects: threads that poll for a turn, and probes of every link in use. For long queries, part of it was [K1401](bugs/K1401-a-checkpoint-s-layout-was-quadratic.md).

With links capped at 16 Mbit/s, on three cores beside a compiler, all of 81 and all of 243 queries in 40 s were answered, in 71 and 198 s, with under 1% of bytes wasted.

Wrong guesses: that a waiting client costs nothing (it made three handshakes every two seconds, and still takes 2 ms a second); and that declared cores say when workers are full (tasks ran at 110 times their plan).

A text that is too large for a small turn at the planner is still begun twice.

## Even shares

| option | why not |
| --- | --- |
| share the workers equally at all times | the worst p95 of all orders ([busiest-hour](busiest-hour.md)) |
| rank by the finishing time under equal shares | a merge that has fallen behind would stop all queries for minutes |
| count work done, not time in the lead | a stage's tasks end together, so the count comes in lumps of many seconds |

Those were weighed on paper. The choice keeps the order of least work left, and adds turns of a second for whoever is owed enough. With at most 4 s owed, a merge beside two sorts raised the worst cohort query from 1.86 to 3.02 s in the
simulation. Paying debts from long jobs first did not change that. Making a long job wait until it is owed 40% of its time, or 15 s, did.

The cost: queries that keep the workers busy for over half the time now share them with a merge.

## Merges

Doubling a pause after each merge would ruin a script that sends each batch after the last one's receipt. So the lull grows only on evidence: an upload has missed a merge, or a wait on trial has brought another.
A hundred uploads 2 s apart then took 5 merges and 424 MB, against 56 and 2,493 MB. The longest wait was 60 s in that run, and is now 100 s.

The window is in the network file, since it delays every hospital's receipt. A file without one keeps its fingerprint.

## Three hundred workers

With 100 workers a party on seven shared cores, 128 chunks are counted in 3.6 s cold and 1.5 s warm. The workers peak at 12,400 threads, against over 22,000 and no answer before, and no link is called slow.
The adaptive detectors above were enough, so the scheduler's rewrite was not brought back.

An idle coordinator of 100 workers took 35% of a core, for 50 heartbeats a second from each. A worker with no job now sends five. That leaves 15%, and the 300 workers take 2.1 cores and not 3.6 (one run each).
A worker that is paused while idle is suspected after 0.42 s. One with a job is suspected as soon as before.
