# T2703. Checks were loosened before 6f922d06 with no second reader

**Found by** a model's review of the journal.

Somebody who did not write those changes has yet to compare them with what they replaced.

**Fix.** A model that wrote none of them has read each.

| loosening | verdict |
| --- | --- |
| P11: either of a hospital's two profiles could name a loss (`ae817a28`) | **Restored.** Each must exit 4 and name what was acknowledged to it. Exit 4 with no loss is a breach too |
| P11: a lost replacement goes by its own name | Stands: that is the command which the hospital must repeat |
| P62: uncharged entries of a query on a saved table (`6d4d14bb`) | Stands. A try that missed its table is a request of its own, and two that are answered or charged still break it |
| P81 was skipped after a change of types | The exception is gone already |
| P37 and P160 excuse a snapshot that is being revised | Stands. The manual prescribes exit 3, and the record must have a withdrawal that reaches the snapshot |
| P5 passes over a refused replacement | Stands. P110 demands that just one rival has gone in |
| P36 takes exit 2 from more kinds of call | **Restored** for `discard`, which nothing judged. One call is still unjudged: the detaching just before a study's withdrawal |
| No change of schema in the restore that needs no `reopen` (`5e16e1de`) | Stands. `dev alter` restarts coordinators, after which `reopen` is due. The other restore has such changes |
| Equal traffic ignores `Summary`, `Lineage` and `Waiting` | Stands. They are sent by timers, so their number differs between equal runs. Timing is still not compared |
| It ignored all errands between coordinators while a record is certified (`a5201fd8`) | **Restored** for requests, except those for ballots. Replies are still left out, since the transcript cannot tell which request one answers |
| `is_bounded` lets some shapes be masked or withheld (`36effb59`) | **Less strict, and left.** It never excuses a small or wrong cell, only a needless mask. docs/policy.md allows those for small rows that may share patients, and for such full joins. The test recognises them by their text, so it may excuse more, above all with several windows. It cannot go while the policy is as it is: under a study, seed 29 masks cells of 23 and 45 patients behind two windows, and seeds 72 and 73 cells of 11 and 15 |
| The silent party gives its revocations, in two tests | Stands. Without them a restarted party serves nobody, by [L1231](L1231-a-revoked-key-ends-a-lease-through-an-old-disk.md)'s fix. The assertions are the same |
| `k - 2020.0` (`d4245a71`) | Stands. The whole number overflows in PostgreSQL alone, which is W200 and has its own test |
| A hashed set of 1,100 for 2,000 (`753bb0d2`) | Stands. Hashing may decline a dense set, and every number is still tried |
| The same commit dropped a `TO_CHAR` | **Restored** |
| Two more in `STILL_DEAR` (`104482b7`) | Stands. It is about cost, and both have a bound of their own |
| Outputs of 9 MiB for 24 (`233ff10b`) | Stands. Both outcomes are still demanded |
| The records' model has fewer faults with three records (`453191fe`) | **Restored in part.** `so_it_is_under_all_faults_at_once` searches a million states, depth first, and must reach a history with every fault. The full search is back as an ignored test. It was stopped after 15 minutes on busy cores, at over 1 GB |
| Since `613f0580`, the cheat's arena has a primary key for `UNIQUE`, and deletions from both tables | Stands. No batch that a list reaches has rows in both. It has gained scenes and a check |
| Its count of panics became that of all tests | Stands. It also excuses `JoinError::Cancelled`, which a dropped runtime causes |
| The random test of disasters was written anew (`f8f19867`) | Stands, and checks more. A saved table has the place of the second lease, since a researcher may keep two snapshots. All three parties are lost in two histories, not three, and two parties in two more. **Less strict:** a backup may exit 3 and ask for another's, and a common one may take ten rounds. That exit is [L2103](L2103-rewrites-make-backups-useless.md)'s, which has its own test |

P89 also excused a term that a table's making had changed. Tables now have their own leases, so that excuse is gone.
