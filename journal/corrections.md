# Updates, deletions, and patients who withdraw

A corrected row could only be counted twice, and erasing one patient meant sending a hospital's history again. The goal for a night with 1% corrections was 1.3 times a plain one.
**It is missed: 2.1 times.** All figures are gates at 75 million rows, from `cargo run --release -p trefoil-ingest --example merge_costs -- 60000000 18`; those marked * are estimates.

| | G gates | against a night |
| --- | --- | --- |
| a plain night | 527 | 1 |
| a night in which 1% of 18 hospitals' encounters are updates | 1,104 | 2.1 |
| of that, finding the rows | 260 | |
| of that, closing the gaps | 310 | |
| a few patients leave one timeline | 727 | 1.4 |
| merging all raw batches anew, which was the only way before | 1,666 to 3,313 | 3.2 to 6.3 |

## Finding the rows

The timeline is sorted by patient and date, and a correction names an encounter, whose date or patient may be just what was wrong.

| way | gates a row | why not |
| --- | --- | --- |
| put the key into the timeline's order, so that an entry is merged next to its row | 500*, on every night | the key must then include the patient and the date. An update that changes either would silently leave the old row |
| mark the listed patients, compact their rows to a small table, and match there | 1,000* | the number of those rows depends on the data. A bound that can be passed needs an opened bit |
| open a PRF of each key | few | shows which rows match, and which keys recur |
| sort all keys by a shuffle | 3,200* | no cheaper for a short list, and a job that reads a hospital's shares may not shuffle |
| **sort groups as long as the list, merge the list into each, and send one bit back** | 3,400 | chosen. Any key, nothing opened, and it grows with the logarithm of the list, squared |

## Closing the gaps

I first meant to leave a deleted row in place as a spare row, which is nearly free. But a spare row may not begin a key, blocks begin at multiples of their length, and the planner takes a table with no
date to come first in its key. A hole breaks each of these for some patient, and the result would be a wrong answer. So rows are compacted, which is 27 layers at half a gate for each of 263 planes.

If at most D rows could go, about log D layers would do, and the night would cost 1.7*. But keys need not be unique, and a patient has any number of rows, so there is no such bound without opening something.
Reaching 1.3 needs a timeline in tiers, where a night does not touch the old rows at all.

## Whose row it is

Raw batches know their sender, and a timeline does only through `hospital_id`. A secret plane for the owner would have served all schemas, at a cost to every merge and a new format. Instead a table without that column falls back on the raw batches.

## Raw batches

Deletions stay with their batch and are applied again in each merge anew, so a night with corrections reads no raw batch, and a bad correction can be withdrawn. That needs a time on each row, since a key may be deleted
and sent again. Patients must really leave, so there the raw batches are rewritten, in later snapshots: doing it all in one would put years of commitments into one log entry, and would need the parties to agree on their leases at that instant.
A list of patients is a batch of its own, so that it can be dropped when it is done, and its receipt can say so.

## What the tests found

- A rewritten batch kept its empty datasets as they were, and those still named its old folder, which was therefore never deleted. Only the test that looks at the disks saw it.
- Rewrites gave way to any upload that had arrived. The fault suite left one that had arrived at party 0 alone, and the erasure waited for it for ever. They now give way only to what can be merged.

## What a second check found

**A snapshot's number does not name its shares.** A rewrite keeps the position, so a coordinator that restarted planned a detached query on the new shares, and the others on the old. The same confusion made `fetch` ask whether the
snapshot had changed *by now*. Both are mended by one notion, the `Revision`: a position, and the snapshot that wrote its shares. What a researcher is told is now part of the admission, which the three parties must give alike. That also took a call off every query on a retained snapshot.

**Checkpoints outlasted erasure**, since nothing said what an abandoned job had been computed from.

| way | why not |
| --- | --- |
| delete all leftovers at a start | a long query or merge could no longer outlast a failover |
| delete what was left before the oldest snapshot in use | a coordinator that comes back after the last rewrite would keep them until the next |
| **note the folders that a job reads beside its first checkpoint** | chosen: one small write for each long job, and they go in the same pass as those folders |

**Whose turn it is.** Serving retained snapshots first starved erasures, and serving the oldest list first starved readers. Three kinds of work now take turns. A counter in memory would begin anew at each restart, and a coin
has long runs, so the turn is the count of rewrites in the log.
