# A review of corrections, withdrawals, partitions and the undoing of sorts

A model that wrote none of this code tried to break the arguments in [crates/ingest/README.md](../crates/ingest/README.md),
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

A later model judged these against the promises. The first broke one, and is [C1822](bugs/C1822-a-stale-update-brought-a-patient-back.md). The second concerns rows that were first sent after the list.
The last equals the two commands in the other order, which the guide allows. A lost batch delays the withdrawal of any *batch*, with exit 3 and its name, as the guide says and the fifth promise allows.
It delays no withdrawal of *patients*, unless a table lacks `hospital_id`, and then the merge really needs that batch.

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

Ten erasures of 37 batches each, with one node or all six killed once the rewrite had begun to write, all ended with the right rows and one sharing of each batch.
In one history of 332,000 rows a revision had not ended after two minutes, on a very busy machine. After a restart it took 21 s. The cause is not known.

Reading the comments on patterns of columns found [S1480](bugs/S1480-a-partition-took-a-pattern-s-place.md).

Not tried: a detached result that is computed again after patients have withdrawn, and the vocabulary's fetch.

## The outside check

`scripts/promises/run` gained `--corrections`, marked + below. No run had a wrong answer or a loss. All but the last shared 32 cores with a load that mostly lay between 100 and 270.

| program | seed | options | broken |
| --- | --- | --- | --- |
| 48fd7cb5 | 14801, 14802, 14803, 14804, 14805 | none; guarded; servers; full disks; power cuts | |
| | 12817 | keys, windows | |
| | 14811, 14812, 14813 | +; +; + guarded, short timers | |
| | 14806 | + orders | P35: 3 calls |
| 51d126b0 | 14821 | + | |
| | 14822 | + guarded | P35: 1; P62: 1 |
| | 14823, 14824, 14825 | + servers; + power cuts; + full disks | P35: 1, 2 and 7 |
| | 14826 | + orders | P35: 7, the first of 277 s |
| a little later | 14831 | + | |

- *P35 is not the load's fault alone.* A merge of several jobs begins again from its first when a coordinator restarts or drains. The next try then often fails too, with "two holders of a share have merged different things".
  Corrections make such merges common. It is not mended. The two runs with orders do not show that, and their merges took up to eight times as long as later ones in the same run.
- *P62.* One party had not noted an answered query's ending when it was restarted 13 s later, and the other two then lost their disks together. The query is in the logs, but not as answered. It is not mended.
- The check had two bugs of its own: it could not swap disks with an unreadable file under `--power-cuts`, and a new forgery removed a batch that others named. Seed 14805 was run again after the first, and 14824 and 14825 were judged again after the second.
- *Two earlier allowances stand.* P35 leaves out no more than a window's length. P44 takes exit 2 after any loss of results, without asking whether the snapshot was still there; P91 asks that, for held snapshots only.

On 48fd7cb5, 122 seeds of the simulator from 148000 passed, of the 200 that were planned. `judge random --seed 1480000` got through 5,100 queries of 10,000. The classes `cohort` and `general` were all right.
In `shapes`, 19 were refused for their OFFSET, and one was wrong: W1360, which the later program answers rightly.
