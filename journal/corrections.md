# Corrections, and patients who withdraw

A hospital could correct a row, or remove a patient, only by withdrawing a batch and sending it again. Between the two steps a count was a fifth short, and kept snapshots were erased.
ed4d51c had all of this, but its ledger put rewritten raw batches into folders of timelines, which today's collector deletes. So the ledger's side was designed again, and the circuit with it.

All figures are counted, in G gates at 75 million rows: `merge_costs 60000000 18`. None was timed at that size. The goal for a night with 1% of corrections and 100 opt-outs was 1.6 times a plain one.

| | the workload's schema | without its four further indexes | ed4d51c, likewise |
| --- | --- | --- | --- |
| a plain night | 1,227 | 527 | 527 |
| 1% of its rows are updates | 1,583 | 887 | 1,104 |
| all its rows are updates | 1,593 | 897 | |
| 108 patients leave | 1,377 | 679 | 727 |
| 1% of updates, and those patients | 1,604 (1.31 times) | 908 (1.72 times) | |
| the largest hospital withdraws a batch, after 30 nights; after 365 | 1,587; 1,955 | 880; 1,124 | |
| the same by a merge anew, as before | 2,500; 4,147 | 1,791; 3,313 | |

**The goal is met only because stored orders made the plain night dearer.** Corrections add about 380 either way, and 4,850 rounds. The withdrawal is counted as one job, without parts or lists.
Rewriting the largest raw batch takes 62, and 32 nightly ones 1.8.

## Finding the rows

| way | why, or why not |
| --- | --- |
| ed4d51c's network: sort groups as long as the list, and merge the list into each | it grows with the square of the list's logarithm. The guide's nightly line makes every row an entry, which would cost about 8,500 gates a row (on paper) |
| compare each row with each entry | 6,900 gates a row for 100 patients (on paper) |
| merge the list into a stored order | cheapest on paper, but only for a key that has an index, and only at night |
| **entries become rows of the timeline; one sort of narrow keys, by a shuffle** | chosen. Its cost hardly depends on the list |

Making entries rows did three things at once. Their conversion from an old schema is that of any row. The patient and date in a key, 79 bits, become a number of 27, so three tables' keys fit in 47 bits.
And a list of patients needs no sort: it adds 21 to a night that has corrections.

Closing the gaps takes about 150, where ed4d51c's network took 310, since a merge may now shuffle.

## Which rows a list reaches

A replacement could be the newest batch, or take the old one's turn. As the newest it would bring back rows that later batches had deleted, double those that they had updated, and bring back withdrawn patients. So it takes the turn.
Within an entry the turn goes by name, so that the proposer has no choice, and receipts suffice to work out the rows.

Parts are merged smallest first, which loses the order. So a hospital with lists first gets a part of its own, in order. That also gives the last job its seeds.

## Raw batches

| way | why not |
| --- | --- |
| fold each hospital's batches into one | one entry and one job, but no single batch could be withdrawn, listed or sent again |
| many batches in one folder of a new kind | custody, losses and repair all go by folder |
| **a new sharing of each, as for a lost batch** | chosen. A job's sink now names a folder for each output |

Each rewrite lists a batch in the log again, some 500 bytes. With opt-outs every night that would be about 550 MB in the first year, so a batch rests for a week unless its hospital waits. It still grows with the square of the years.
The list stays, since a batch that is sent again must lose the patients again.

## Kept snapshots

ed4d51c rewrote them in place, so one number named two things, and erasure waited for the parties to agree on their leases. Here the old timelines are erased as after any withdrawal, and nothing waits.
The snapshot is made again from raw batches, and only if somebody asks: eagerly, four kept snapshots would cost eight nights each night. The price is a wait of a first load for the first reader.

Its new name is the number of its entry. The trap is that this entry is the last in the log without being the newest data. So its manifest is the current one, and the revision lies in its change:
code that knows nothing of revisions reads and keeps the current timelines.

## What went wrong

- A list's padding carried the tombstone's stamp, and named every row of the tables that had no list. The test with Tidewater passed, since it had lists for all three.
- A hospital that had waited for one list was taken to wait for the next, which was then erased ahead of its time.
- A rewrite first went into a folder like an upload's, so that the collector needed no change. A review, by a model that had not written it, found two holes. A rewrite that came to nothing kept
  a copy of the batch while `--wait` said "erased", since nothing dated its folder. And the old shares waited for queries, which never read them, and which a corrupt scheduler can keep running.
  The folder now has its entry's number.
- The first client of the simulator made three corrections a run, and in eight runs no replacement. Counting the calls in the records showed it.

## Left

- Tables without `hospital_id` pay a merge anew for every correction. A secret plane for the owner would end that, at a cost to every night.
- A coordinator that restarts makes a merge's parts again. A withdrawal now has only one hospital's.
- A withdrawal still waits while another hospital's batch is lost, though it seldom needs that batch.
