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

## The model

`coordinator/src/continuity/model.rs` runs the real rules on plain sets. It takes every history of three changes after a retained snapshot: uploads, lists, their ends, withdrawals, replacements and refreshes.
It cuts each at every point, gives each lost receipt to one of two machines or to none, and tries every order of reports, true and mistaken statements, due steps, leaving out, and reopening. That is 3,501 disasters, and under a million states.

| when | what must hold |
| --- | --- |
| in every state that answers, unless a mistaken statement was believed | No snapshot has a patient who has opted out, and the newest has only present rows. |
| once a machine has reported a loss | Nothing settles the hospital without a refresh, whatever was stated. |
| when no step is due, and both machines have reported | The newest and the retained snapshot are just what they were before the disaster. |
| always | Some step is possible, and the steps end. |

It has no schemas, lost shares or second restore. The tests on real nodes have those.
With four changes the search had not ended after six minutes on a loaded machine, so the test keeps to three. It had found no violation by then.

## What the design had to add

- **The end of a list has a place.** "In any order" holds for batches only. A refresh before the end loses the new rows of a patient who has consented again, so only a refresh at or after the end counts.
- **A lost list that has ended** is in no opt-out file. Its patients' erased rows would be back in retained snapshots, so the list is due again while such a snapshot exists.
- **A statement must be about the time before the restore.** If tonight's upload could go in first, it would be a true last change with a hole before it. So the parties take only a refresh until the hospital has answered.
- **The receipt of a withdrawal has no time of its own.** An older refresh then seemed to follow it. So a loss that the hospital has not yet answered with a refresh needs one after its report.
- **A reported loss can turn out to be none**, when a newer backup is found. An existing test showed that, and a loss now names its snapshot.
- **Naming all hospitals in `--without-hospitals`** was the advice for a party that had only restarted. That would now drop their rows, so it got an option of its own.
- **`log resolve --accept-loss`** also loses withdrawals, and the parties used to answer at once. It now leaves a gap, as a restore does.

`batches` now prints its list beside exit 4, since a hospital may need those names for its steps.

## Limits

- A person can state the wrong change. If no machine has a later receipt, nothing notices.
- A lost withdrawal of a batch, or a lost list that has ended, is noticed only by its receipt. Without that, the newest snapshot is still right, but a retained one keeps those rows. No patient who is opted out now is among them.
- A loss that is first reported after `reopen`, or after a fork in which both sides were acknowledged, stops that hospital's batches, and no query.
- A refresh waits while the network file moves a patient column. If a silent hospital's list holds that move up, the wait ends only when it answers, or the operators take the move back.
