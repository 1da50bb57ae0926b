# Erasing a patient's keys, in jobs of a bounded size

**The problem.** An update or a deletion is a list of keys, and a key need not name the patient. Rewrites left those keys in the shares ([S5300](bugs/S5300-keys-of-an-erased-patient-stayed.md)). At the same time, a rewrite had to be cut into small jobs ([S5251](bugs/S5251-a-rewrite-outgrew-its-plan.md)), so an entry and the row that it names are rarely in one job.

## Which entries go

| option | why not |
| --- | --- |
| Each entry whose key an erased row has | An update can pass a key from one patient to another, as when two tokens are merged. The first patient's deleted row would come back. |
| The same, and the rows that it deleted go too | Withdrawing a batch must undo its deletions, and retained snapshots have those rows. |
| Each entry that names no row that stays | It needs no order among the jobs, and also clears keys whose rows are long gone. But `--replaces` promises that later corrections still apply, and any patient's opt-out would silently cancel those that match nothing yet. |
| **Each entry with an erased row and no staying one** | Chosen. [The argument](../crates/ingest/README.md#the-keys-of-erased-patients) is short. |

So batches must be rewritten from the newest to the oldest, and a job must read the keys of all earlier batches.

**What stays.** A key that names no stored row of the patient cannot be told from another patient's. That covers deletions sent after the erasure, deletions whose row's batch was withdrawn, and the keys that 0.4.0 left when it erased their rows. A refresh discards them all.

**What it costs.** Under an opt-out list, each night with such corrections is followed by a sort of that hospital's keys, for the tables that it corrects. That was not timed at full size. A lost batch holds up the rewrite of its hospital's later batches with corrections, and they hold up the earlier ones.

## The size of a plan

These are single runs of the planner alone, in the test profile. Each job also reads the keys of the rest of 1,095 nights, which takes about 8 MB of the plan.

| a compaction | nights | the plan | the process |
| --- | --- | --- | --- |
| for each batch | 8 small ones of OMOP | 212 MB | 558 MB |
| | 24 | 622 MB | 1,538 MB |
| | 24 of `workload/schema.sql` | 86 MB | 246 MB |
| **for all batches of one size** | 43 small ones of OMOP | 118 MB | 307 MB |
| | 422 of `workload/schema.sql` | 109 MB | 308 MB |

A bound alone would have needed about 150 jobs for three years of OMOP. Batches of one size now share a compaction, as the chunks of one table, so it takes 26. We had expected the earlier batches' keys to be the larger part, and they are a tenth.
