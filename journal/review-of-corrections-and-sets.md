# A review of corrections, withdrawals, partitions and the undoing of sorts

A model that wrote none of this code tried to break the arguments in [corrections.md](../docs/corrections.md),
[security.md](../docs/security.md#partitions) and [shuffle.md](../docs/shuffle.md), by reading and by tests. No person has reviewed it, and no machine has checked a proof.

## What broke

All of it was in the erasure of patients. None lost a batch or gave a wrong row.

| | cause | remedy |
| --- | --- | --- |
| One party could keep withdrawn patients' old raw shares at both honest parties without end, while the service went on (S19 again) | They waited for the oldest pin, and for the other parties' word. A query that began between the list and the rewrite is on no erased snapshot, so nothing ends it | No pin counts, and a later entry is ground enough. `a_query_that_never_ends_keeps_no_raw_shares_of_patients_who_have_withdrawn` failed before |
| `--wait` said "erased" while all three had the patients (P114) | A rewrite that comes to nothing is a copy of its batches. Its folder looked like an upload's, so no rule for rival merges reached it | The folder has its entry's number. `no_rewrite_that_came_to_nothing_outlasts_a_later_erasure` failed before |
| "Only by stopping the service can a party put rewrites off" was false (by reading) | The proposer need never begin one | Each party's `status` says so after 8 days. It is shown, and not prevented |
| A table with no patient column kept its rows, and the command said "in no answer" (by reading) | | The command names such tables, and P113 is narrower |
| Two parties that come back with old disks would delete the only whole sharing of a batch (by reading) | Raw shares had never changed before, so nothing looked whether the new ones were there | The old ones stay while a new object is missing. Nothing reads them by itself: the hospital still has to send the batch again |

The first two have one cause: a rewrite was given an upload's rules of deletion, and it needs a withdrawal's and a merge's.

## What was left

- A stale file under `--update` is not refused, and brings withdrawn patients back. The manual says so, and also recommends `--update` for each night.
- A list does not reach a table that is newer than it, in a batch that replaces an earlier one.
- A lost list with batches yet to lose its patients can only be sent again. If the hospital no longer has the file, it cannot be withdrawn either, and it holds up all hospitals' withdrawals (by reading).
- "A list must stay" is checked when its withdrawal arrives, and not when that is merged. A replacement that the same hospital sends at that moment can keep the patients (by reading).

## What held

| tried | how |
| --- | --- |
| Wrong rows after any mix of uploads, updates, deletions, replacements, withdrawals, lists, `remerge`, kept snapshots and their revisions, and four changes of the schema (a new value, wider types, another key, a partition dropped and declared again, a new index) | Random histories on real processes, against a model in the clear that was written from the manual. Three of 40 steps: three hospitals, repeated keys, NULL patients, a table with no index, once without `hospital_id`. Every table and two working sets were compared after each step. The script was not kept |
| The same with stored sets and the fine grid | One history of 12 steps on 332,000 rows, compared by counts and sums |
| Rewriting the batches of 8b0ad91 and e31de846 | `trefoil/tests/releases.rs` |
| Conditions that look narrower than they are: NULL under NOT and IN, casts, timestamps and fractions at a year's edge | `no_condition_loses_a_row_to_a_set`, with exact bounds, against PostgreSQL |

By reading alone:

- *Loss.* A party signs a rewrite only after reading it back. An `Abandon`, a replayed order or a hospital's own folder name reaches nothing that the log lists. One party's claim that a batch is lost counts for nothing.
- *Old numbers.* A revision is refused to a query on the newest snapshot, and an erased number never passes to other timelines.
- *Other hospitals' rows.* Parts and new batches have the owner 0 in the last job, so no list reaches them twice. Turns are the same before and after an entry is stored.
- *Bounds.* Deletions and rewrites only remove rows. Counts that a new schema cannot carry, and those beyond 32 forms, count in full.
- *Names of shuffles.* A cut's wires read another dataset or another shape than the plan's, so none is shared. Each draft has a circuit of its own.
- *Counts.* No bound is zero or moves by less than 64 rows, and no other hospital's rows go into one.
- *A placement* opens a subset of what it opened before.
- *Undoing a sort* opens nothing, and has no bound that the sort had not passed already. A move hides its pass from the witness by sending it nothing, so public row numbers may go through it.

Not tried: faults in the middle of a rewrite on real processes, S3, more than 32 batches in one erasure, and a detached result that is computed again after a withdrawal.
