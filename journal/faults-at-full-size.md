# Faults, erasure and restores at full size

**At 75 million rows, nothing confirmed was lost and no answer was wrong.** The run found B6500 and B6501, which [the list of bugs](bugs/README.md) has.

## The questions

They were written before any machine was borrowed. A network of 75 million rows takes all the disk and memory of one machine of 32 cores, and one machine has no real power cut.

1. With power cuts and destroyed machines during the first load, a night with corrections and a withdrawal, is anything confirmed lost, or any answer wrong?
2. Does an erasure end in the promised time beside queries, is the patient then gone, and what waits behind it?
3. Do a backup, a party's rebuild and a restore of two parties work at that size, by the manual and the printed advice alone?
4. What are the peaks of the workers' and coordinators' memory in each of those?
5. Does a live upgrade from 0.4.0 work there, with a rollback? What happens while etcd has no majority?

## The method

A model ran this on 03207f81, with 75 million rows (`synth --encounters 60000000 --seed 6500`), 18 hospitals, the open policy, an all-day upload window, etcd and SeaweedFS by `scripts/spread`. Workers had 4 cores and `--memory-mib 11000`.

- **A** had 8 workers a party, 10 ms between the parties, and all stores and catalogs on a disk on which a power cut drops unsynced writes. `checkpoints_mib` was 15000, and SeaweedFS had volumes of 1 GB.
- **B** had 4 workers a party and no added delay, and was founded and loaded by the real 0.4.0.

Every call was recorded. Each answer was compared with DuckDB on the snapshot that it named, and checked for staleness. Each receipt was compared with `batches`. Memory is the largest process's resident size, from a sample each second and from rises of VmHWM. Each figure is one run on shared virtual machines, beside 150 to 200 queries an hour (B: 80) and a probe query every 10 to 15 s, except in the loads, the backups (six queries) and the restore. It all took 202 core-hours.

| | faults | took, s | worker, MiB | coordinator, MiB |
| --- | --- | --- | --- | --- |
| A: the first load | power cuts of a store's host, the proposer, all of party 2 and party 1's S3 index; a worker destroyed | 503 | 4,524 | 487 |
| A: a night with updates and deletions | power cuts of a store's host and all of party 0; a coordinator's machine destroyed | 372 | 8,117 | 453 |
| A: just after its acknowledgment | a power cut of all 33 machines | ready in 33 | | |
| A: three backups of 8.9 GB | one was killed, and run again | 53 to 59 | 6,040 | 100; the command 470 |
| A: `withdraw --wait`, 149 patients | a power cut of a store's host; a worker destroyed | in force after 320, erased after 680 | 8,637 | 376 |
| A: behind it, another hospital's list | | 561 | the same | the same |
| A: behind it, a third's upload; its `--wait` | | 924; 963 | the same | the same |
| A: `scrub` | | 14 to 31 | | the command 28 |
| A: party 2 rebuilt | its store and catalog wiped | 227; no query failed, the worst took 106 | 8,280 | 458 |
| A: `restore` of parties 0 and 1 | both wiped; five snapshots newer than the backups | 103 and 112; `batches` answered 2 minutes later | 5,419 | 477; the command 329 |
| A: 3 refreshes and 15 `confirm`, then `reopen` | | 935; 20 minutes from the loss to the first answer | 6,672 | 409 |
| A: 19 queries, six at once; backups again | | 51; 50 to 80 | 9,049 | 471; the command 518 |
| B: the first load, 0.4.0 | | 923 | 4,691 | 505 |
| B: a night, with the switch to 0.5.0 in its merge | | 455; no query failed | 7,923 | 379 |
| B: the rollback, and a night on 0.4.0 | | 502; no query failed | 8,660 | 415 |
| B: the switch again, `finalize`, and a list | etcd without a majority, at party 1 and then at party 0 | 701 (B6501) | **10,512** | 332 |

A hospital's client took at most 885 MiB, of its 1,024.

**The verdicts.** A: 236 answers on 8 snapshots were right, and all 43 changes were listed. B: 273 answers on 4 snapshots, and 55 changes. Every failed call exited 3. No node panicked or ended by itself, and A's audits exited 0.
One check in mid-run showed seven differences, since a list was in force whose `--wait` had not yet given its receipt to the record. The same answers passed once it had.

**The erasure.** Beforehand, 24 bytes were noted from each of about 415 objects at each party. After `--wait`, every sampled timeline and checkpoint had been deleted, as had 2 or 3 sampled batch objects a party. None of their bytes was in any of the 21 hosts' volume files, where those of the objects that stayed were found.

## What else showed

- In a window, `withdraw --wait` takes its hospital's waiting upload only into a second merge, after the list's own. operators.md says that it "takes along" those uploads. That cost 5 more minutes.
- A list's rewrite was passed by the next lists' whole merge, while its own count of matches ran. It came 5 minutes after the acknowledgment, where guarantees says "at once".
- After a restore, the three answering refreshes printed "Waiting for every hospital, or for the end of the window", and no later line. Their merge began after a minute.
- One opt-out after the backups makes the hospital's whole history lost in a restore of two parties, since the third has erased the old shares. `batches` says so, and its refresh works. backup.md speaks only of "later batches".

## Not run

- A destroyed host of SeaweedFS's volumes, which loses a seventh of a store. The destroyed machines held none.
- A power cut during a rewrite, a compaction or a `restore`; `restore --up-to`; `--without-hospitals`; retained snapshots; the guarded policy.
- Whether the restored, superseded shares with withdrawn patients leave the stores and the backups after `reopen`. Two backups still kept them after one run, as documented.
- With half the prescribed workers, one reached 96% of `--memory-mib`. A longer run might pass it.
- A worker that counts as failing (B6500) may get less of the recovery's merge. That took 876 s, against 448 for the first load's, but it had a further job, a worker fewer and slower hosts.
