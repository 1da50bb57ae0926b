# Long jobs that go on

**Problem.** A sort of 43 s started over when a worker died at 30 s. A party that was away for 10 s ended any query. And one query that
sorted wrote to the disk until it was full.

**Checkpoints went by processor time**, and a small sort is nearly all rounds. The scheduler now times the way to each party, and adds
rounds and bandwidth. That alone is not enough: the plan of `prescribing_by_visit` has one stage with 2,962 of its 4,345 rounds, and
a checkpoint comes only at a task's end.

| option | |
| --- | --- |
| checkpoints inside a task | a second kind of checkpoint, which the three parties must agree on and prove up to |
| cuts in the sort's own circuit | every other long stage would need its own |
| cut any long stage when the graph is compiled | chosen: pieces are ordinary tasks, and nothing else changes |

Each cut is made where least is alive, within an eighth of a piece of its ideal place. A piece hands on all that is live, also what it
does not touch. Otherwise every piece's checkpoint would have to stay until the last had ended.

Cutting into fourteenths at full size was a mistake. By the plan, the outputs of `prescribing_by_visit` grew from 10 to 34 GB a party,
and its work by 18%. There, tasks run in waves and rounds are little of the time, so a job of many gates is cut into as few as six.
A gain that we had not expected: most pieces need half the memory of the whole task.

**An absent party** is waited for only by a job that has a checkpoint, so a cohort query still ends promptly with exit 3. Five things
each ended a long job before: the coordinators' timeout, the client's, a query's short life without its client, a merge's without its
proposer, and the sweep of the store. Also, a restarted party looked for checkpoints only if a worker remembered the job, and would
admit the query on a newer snapshot. Letting the client name the old snapshot would give any query one, so each party records it itself.
A withdrawal was only in memory, so a new coordinator did not know the merge that it found.

With a million encounters and 20 ms each way, on a busy machine, a sort took 89 s. All of one party's processes were stopped 20 s into it:

| fault | seconds | bytes wasted |
| --- | --- | --- |
| party 0 killed for 30 s | 119 | 0.3% |
| party 1 paused for 40 s | 123 | none |
| party 2 killed for 600 s | 689 | 0.3% |

A worker killed at six points of a sort of 49 s cost at most 13% of the time. [journal/fault-runs.md](fault-runs.md#long-jobs) has those runs, and the merges'.

**Room in the store** is the most that waits for a reader at once, if stages run in order. Three parties on one disk cannot see each
other's plans, so each takes 30% of the free space. It is an estimate and not a quota: independent stages may overlap.
