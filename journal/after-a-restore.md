# After a restore, a hospital sends its present state

## The problem

A restore loses a hospital's latest changes. The client used to work out from its receipt files what was lost, and had the hospital repeat that in its first order.
Seven open bugs were in that replay (S4001 to W4006, and L3910), and five more in the receipts that a listing saved. Several came from the latest fixes. The replay also needed old files, which hospitals do not keep.

## Options

| option | verdict |
| --- | --- |
| Patch the replay again | Each fix had added a case to `losses.rs`, and broken another. |
| Number each change, and chain the numbers in the log | It names every gap, but still needs the old files, and each lost schema. It was the fallback, and was not needed. |
| A refresh, or a person's statement of the last change | Chosen. |
| The same, but a refresh after a restore erases all older snapshots | It needs no receipts at all, and is the only way to be safe without them. But every real restore would cost every researcher's retained snapshots and saved tables. |

For a hospital that does not answer:

| option | verdict |
| --- | --- |
| Answer from its old rows, with a warning | That was the old way, and brought patients back. |
| Filter queries by `hospital_id` | Not every table has one. |
| Withdraw all its batches | It erases all retained snapshots, although the hospital may answer a day later. |
| An empty refresh by all three parties, and older snapshots are refused until it refreshes | Chosen. It needs no new kind of entry. |

## Only a person's answer counts

In 0.4.0 any refresh with `--opt-outs` was an answer, and the party worked out from times and names which lost steps had to be repeated. S5100, S5102, B5107 and U4 came from that, after four earlier bugs in the same function.

| question | options | why |
| --- | --- | --- |
| How is an answer known? | A flag; a field in the log; a code in the batch's name; **a code, and an announcement of the refresh's contents**. | A flag can be left in a scheduled job. A field needs a new stored format. A fixed name cannot be changed after a refusal. An announcement by name alone would let that night's job pass for an interrupted answer. |
| What frees a retained snapshot of a lost list's patients? | Withdraw all older batches; send the list again and end it; **have those patients in the answer's own list**. | The first erases snapshots that could be saved, and is now the way out for a hospital that no longer knows them. The second needs a merge before the refresh, which lost timelines can block. The price is a second export if some have consented again. |
| What does leaving out do with a lost list? | Skip the lists of a hospital without rows; **end it**. | If it stayed in force, no backup would ever be whole while the hospital is silent. |
| What does a rebuilt party make of an old receipt? | Ask again; have the client remember; **ask both other parties**. | Machines report their lost receipts for ever. Since a late report now stops queries, each rebuild would have closed the network. |

**A wrong guess.** A party first sent its peers only the losses that were open. A peer that had not yet had the report then took the end of a list for that of a batch, and called it made good. Two tests on real nodes showed that, and the model now gives a report to one party first.

## A loss is made good by facts that outlast the disks

S5581, S6120, S6260, S6267, S6620 and B6121 had one cause. A party's record mixed what it was told with verdicts and counters, so it could not be handed on, and each kind of step needed a rule of its own.

**The invariant.** A reported loss is made good only by answers in the log that have all that it had. One was given with that loss in its question. Or one has the hospital's state of a later time, and one of a later time has the patients of a lost list. Until then the loss stays open at an honest party, whichever disks are replaced.

The record now has only losses and answers, which can be merged in any order. A party gets them back after a rebuild, and works out what is due as it did before.

| how they come back | verdict |
| --- | --- |
| From either other party | A corrupt one could make up a withdrawal. Both honest parties would then ask for it, and the hospital would erase a sound batch. |
| From both | One can hide anything. It is kept for a party that has lost its key, and for answers that are newer than a deposit. |
| Signed by the hospital | It needs no deposit. But a fact must outlast the hospital's key and the parties' roots, and 0.4.0 has signed none. |
| A party is not ready while the other two differ | After an interrupted report from a machine that is gone, no party would ever be ready. |
| **From either, under the party's own seal** | Chosen. |

**A wrong guess.** A party at first kept its own note of a statement against another party's word that the restore was open. One of seven seeds then lost the question at the party that the statement had missed. It now awaits the hospital again.

## The model

`coordinator/src/continuity/model` runs the real record and the real advice on plain sets. It takes every history of three changes after a retained snapshot, and cuts each at every point.
Either all three parties go back, and each lost receipt is on one of two machines or on none. Or two go back, and the later shares are lost, with a batch of another hospital.
Then come reports, true, mistaken and interrupted statements, answers, answers that name nobody or give up snapshots, withdrawals, and each operator's word and each party's signature on its own. Up to three surprises fall between them: a scheduled refresh, a new list under a lost one's name, new disks at all parties in turn, without their keys or beside a liar, or a second restore.

| when | what must hold |
| --- | --- |
| in every state, unless a mistaken statement or an empty answer was believed, and no receipt has contradicted it | No snapshot that can be read has a patient who has opted out, or an erased row. |
| after a report, new disks, or an old deposit | The parties have the same open losses, and the hospital is asked just what it was. |
| when the empty refresh goes in | No answer of the hospital has exited 0. |
| from every state | If the hospital does what is printed, one refresh gives it the newest and the retained snapshot as they were. If it stays silent, the operators alone get an open network. |

Each check plays the advice to its end, so a state costs about 150 microseconds even in a release build. The usual tests therefore make random walks from fixed seeds: two for each disaster after three changes, and 100 after two. `TREFOIL_SEED` gives others.
An ignored test searches every order, for two changes (134,132 states), and for one change with a surprise (234,723). The search for three changes had not ended after twenty minutes on a loaded machine.
The model was not run on the rules of 0.4.0 themselves. Instead it can be given each old rule back, and a test for each shows that it then finds that bug. Of schemas it has only a new key that the answers need, and no command of it is overtaken by another.

## What the design had to add

- **A statement must be about the time before the restore.** If tonight's upload could go in first, it would be a true last change with a hole before it. So the parties take only a refresh until the hospital has answered.
- **The receipt of a withdrawal has no time of its own.** An older refresh then seems to follow it. So only the answer to the last restore counts for it.
- **A reported loss can turn out to be none**, when a newer backup is found. An existing test showed that, and a loss now names its snapshot.
- **Naming all hospitals in `--without-hospitals`** was the advice for a party that had only restarted. That would now drop their rows, so it got an option of its own.
- **`log resolve --accept-loss`** also loses withdrawals, and the parties used to answer at once. It now leaves a gap, as a restore does.

`batches` now prints its list beside exit 4, since a hospital may need those names for its steps.

## Limits

- A person can state the wrong change. If no machine has a later receipt, nothing notices.
- A lost withdrawal of a batch, or a lost list that has ended, is noticed only by its receipt. Without that, the newest snapshot is still right, but a retained one keeps those rows. No patient who is opted out now is among them.
- If two parties are rebuilt at once, and their deposits are older than an answer, the hospital is asked once more.
- A hospital that confirms, and then never sends its lost batches again, cannot be left out. The operators then have `restore --up-to`.
- A refresh waits while the network file moves a patient column. If a silent hospital's list holds that move up, the wait ends only when it answers, or the operators take the move back.
