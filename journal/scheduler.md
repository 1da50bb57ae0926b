# The scheduler: place early, keep no recovery code, trust it with nothing

**Problem.** A cohort query is 5 to 11 stages, most of them one task for each chunk with a single small task
between. Placing a task only when its inputs are done costs three flights between parties at every boundary (a
report to the scheduler, its order, the workers' handshake): on paper 150 ms of a one-second query with 11
stages. And every kind of fault, in every state of a task, seemed to need its own recovery.

## Attempts are placed before their inputs exist

A placement names the *attempts* that it will read, which may still be running. Its three workers shake hands and
load their stored planes while they wait, and each asks its own party's workers for the inputs. The attempt's id
needs the inputs' ids, so it is computed last, and travels with the first gates instead of in a flight of its own.
Proofs run beside the next stage.

In a trace of `drug_after_diagnosis` (200,000 encounters, 5 ms each way, a machine at load 200), the four
single-task stages started 0.3, 0.6, 0.7 and 1.4 ms after the last of their inputs ended. What remains is three
flights at the start of a query and one proof at its end.

Considered and left: placing before the other two parties have said that they have the job. It would save one
flight, 0.5% of the wait, and needs orders to be held for jobs that a party has not compiled.

## One pass decides everything

After any news the scheduler judges each attempt (healthy, doubtful or lost) from its workers and its inputs, then
walks back from the job's outputs: a needed task with no healthy attempt is placed, and an attempt that nobody needs
is dropped. Retrying, hedging, recomputing by lineage and freeing memory are all that one walk. A new coordinator
needs no more: workers tell it what they hold, checkpoints are listed, and the pass runs.

Whether a lineage is verified is decided by each party's workers among themselves. The first design kept it in the
coordinator, which would have lost it in a restart. The scheduler's word never makes anything verified, and
`jobs/tests/cheats.rs` plays a scheduler that mixes attempts, skips and repeats chunks, and declares a job done.

## What went wrong

**Suspicion after a fixed 140 ms failed a whole load.** With the machine at load 200, workers missed heartbeats
again and again, each miss made finished outputs doubtful, and their tasks were redone until one had used its 32
tries: all 18 uploads ended with exit 3, with no fault at all. We had taken false alarms to cost only time. Now
merges ignore suspicion and wait 3 s to be sure, a query stops hedging at 8 tries, and each false alarm lengthens the
wait by half (it halves again in 3 s). Heartbeats also took a lock that low-priority threads held; they no longer do.

The simulation (`scheduler/simulation`, the real scheduler in simulated time) found the rest:

| found | before | after |
| --- | --- | --- |
| seed 167: a job that was promised memory waited behind one that wanted the same memory | stuck | ends |
| a worker ten times slower was never noticed, since its attempts lost their races and left no timing | 2.9 times the usual wait, in each of 8 queries | under 1.5 times by the eighth |
| a worker paused at 20% of a query, with memory tight: attempts that only waited for it kept their room | 1.66 times | 1.40 times |
| making tasks wait for their chunk's home, while a paused peer's attempts filled it | 2.9 times | under 2 |

For the slow worker we twice guessed wrong (the cap on slowness, then the threshold) before printing the estimates:
they grew by the square root of a ratio that the rounds' latency had already diluted from 10 to 1.4.

## Memory

We had expected all of a stage's 73 tasks, and the next stage's, to fit. The plans at 75 million rows said otherwise:
bounds of up to 181 MB a task, 13 GB a stage, against 8 GB a party. So:

- attempts that wait for a later stage share their room with the earlier one: only a job's largest stage counts;
- planes that a task shares with the cache, or with the task that made them, are not counted twice;
- a stage that still does not fit runs in waves, and each task waits for its own chunk's worker. Taking any worker
  with room would have moved chunks away from their cached planes and their inputs in every wave.

A job whose waiting outputs would take more than half of the memory, or that is expected to run over 15 s, writes
every task's outputs to the store, with no fsync: a damaged checkpoint is just a lost output.

## Faults, measured from outside

A check from outside this repository stalled, killed and damaged nodes, with 100,000 encounters and 3 workers a party,
on a machine at load 110 to 200. A worker paused halfway cost 1.62 times the usual wait at worst, and one killed 1.53 times. In 44 faults, with coordinators killed
and paused, none of 298 queries was refused or wrong. Halfway, 1.5 is the floor for us: a scan's lost chunk has to go
through all its rounds again.

With a standby, and the coordinator of party 0 or 1 killed or paused 0.5 s into a query of 1.4 s, the answer came in
2.1 to 2.3 s in all four cases, and the new coordinator took over 11 or 12 of the 12 tasks from the workers.

## A hundred workers a party

300 worker processes on one machine came up in 2.6 s, loaded 200,000 encounters and answered with no failed attempt.
Idle, they took 2.9 cores for heartbeats, 0.75 of them in the three coordinators. That grows in proportion to the
workers, and each chunk that needs a new home costs a look at every worker; the simulation runs 1,000 a party.
