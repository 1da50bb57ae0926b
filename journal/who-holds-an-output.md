# Who holds an output, and when a worker is suspected

**Problem.** At full size on separate machines, long queries began again although no process had ended: after one broken fetch ([B5201](bugs/B5201-a-broken-connection-restarts-a-query.md)), and after a passing cut between the parties ([B5202](bugs/B5202-a-passing-cut-drops-sound-outputs.md)). Reading found four more ways ([B6040](bugs/B6040-a-worker-that-came-back-had-lost-its-outputs.md)).
All had one cause. One list said both who may get tasks and who still has outputs, so whoever left it lost them, and the scheduler then had the other two parties drop theirs. An output's inputs are long gone, so that costs all the work before it.

## The invariant

A settled attempt is dropped only if no reader needs it, another attempt at its task has settled, a party says that it does not have it, or its job ends. An erasure ends jobs.

Silence is never such a word. It only starts a second attempt, as lateness always did, and the first stays until the race is decided. [The scheduler's README](../crates/scheduler/README.md#silent-workers-srcjobhealthrs-srclinksrs) has the table.

- **Why nothing is mixed.** Old and new outputs of one task are different sharings. A reader's placement names its inputs' attempts for all three parties, and its id covers theirs, so parties that read different ones fail in the handshake. Nothing of that has changed.
- **Why a late worker may bring attempts.** A coordinator already took its own workers' word for what its predecessor had started. It now does so after the job's opening too, unless it has itself used that attempt's name. The scheduler drops what the other parties lack.
- **Why it ends.** An output on an absent worker is made again after a second at most, and one on a suspected worker when that is given up. What is kept meanwhile is at most one more copy of the silent worker's part.
- **What a corrupt party gains.** Its complaints name only its own workers, which it could call gone before. There is one record for each of its members.

## Options

| question | chosen | not chosen |
| --- | --- | --- |
| How does the scheduler know who may come back? | It takes any worker that it does not know for absent, and a coordinator reports each attempt that a worker has come back without. | A list of absent workers with a time limit. It needed a new field in the hello, a timer, and a limit that would be wrong for someone. |
| When is an output made again? | After the job's patience: half of its time beyond a second. | At once, as before: a suspicion of 0.9 s then places a sort's first stages again. Or after the true cost of making it again, which takes a second walk of the graph, and which a new scheduler cannot know at first. |
| What of a holder that the coordinator hears and a reader does not? | If complaints go on for 2 to 10 s, that link counts as dead for 30 s, and twice as long after each relapse. The reader is left out, and the holder only if several complain. | Doubting just that output. The stages that are made again put new outputs on the same holder, so a sort would never get on. |
| Is a running attempt on a suspected worker still late in the usual way? | Yes. | Stopping its clock. A starved worker that is suspected again and again would then never have a late task. |

**What the random test is needed for.** While an output is made again, its reader is placed early on the new attempt. The task then no longer counts as needed, and the old attempt was dropped before the new one had settled.
Without the rule for that (`is_spare` in `job/demand.rs`), `no_silence_costs_a_settled_output` fails on each of its first four seeds. With it, 300 seeds pass. The assertion is in the simulated world itself, so every other test of the scheduler makes it too.

## Suspicion

The wait was 140 ms for all workers, and grew only after a false alarm, with a half-life of 3 s. That is less than TCP's least timeout, so one lost packet could raise an alarm.
On the separate machines, the silences that were suspected in a first load lasted 200 to 230 ms. Beside full links, a ping stalled for 230 to 750 ms within 4 s on nearly every machine.

Now each worker's wait is four times its longest silence, which fades with a half-life of a minute. It is at least 0.3 s. While its party's links are busy it is at least 1.6 s, which covers three losses of one packet: no measurement can foresee the first such stall.
A gap between two of the coordinator's ticks counts for 40 ms at most. Before, any gap of over 60 ms began all silences again, so an overloaded coordinator never noticed a dead worker.

**What a slower suspicion costs.** A scan of 72 chunks on four simulated workers a party, of which one is paused for good at 20, 50 or 80% of the query. This is the worst of those twelve runs, as a multiple of the usual time:

| the query usually takes | suspected after 0.15 s | after 0.3 s | after 1.6 s |
| --- | --- | --- | --- |
| 0.94 s | 1.99 | 2.15 | 3.47 |
| 1.66 s | 2.14 | 2.23 | 2.84 |
| 3.46 s | 2.31 | 2.36 | 2.47 |

So the queries that a real fault meets wait 0.15 s longer on a calm network, and up to 1.4 s longer on a busy one, where the median query takes 4 s. That is why the long wait is not used throughout. All three columns include the patience, which is 0, 0.3 and 1.2 s.
`losing_a_worker_costs_less_than_twice` pauses a worker in a query's first half, and passes unchanged with 0.3 s.
