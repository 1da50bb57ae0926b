# What grew with all of history

**The problem** (plans/services.md, items 1 and 2; plans/scale.md, item 3). All of it still held when this began: by reading for the first two, and by the audit below for the third.

## The backup's inventory

| option | verdict |
| --- | --- |
| only the snapshots that are whole | It forgets that a later withdrawal makes a snapshot whole. |
| exceptions to "current at the head" | The smallest, but an old cell could be converted only with the log in hand. |
| **lengths of runs** | Chosen. At most two runs for each sharing that the backup holds, whatever the log has had. |

## Listings of `uploads/`

| option | verdict |
| --- | --- |
| each sweep lists the next page | The simplest, but a withdrawn batch that an earlier coordinator has left could wait an hour. |
| a mark in the catalog of what is deleted | An old store beside a new catalog would make it false. |
| **sweep by the log, with a census in the background** | Chosen. A store of under 1,000 folders is listed in each sweep, as before. |

The proof of an erasure still lists every folder, on purpose: it should not rest on what a coordinator remembers. It only no longer does so within one call.
The search for missing objects lists several stretches at once. **A wrong guess:** I began each at a folder's name, and SeaweedFS then passed over that folder. The test on a real server found it.

`History` has indexes of the batches that are still to be rewritten or discarded, and hospitals' calls look only at their own batches. `status` had gone through every batch, and the check of keys once for each hospital.

## The audit

| option | verdict |
| --- | --- |
| keep 200 bytes of each entry in memory | It would pass the probe, and take 3 GB in year 3 (paper). |
| a sliding window over the three logs | Copies and fetches come days or years after their query. |
| **read backwards, and sort in a temporary SQLite file** | Chosen. The entries' joiner reads backwards anyway, and the checks of a query stay as they were. |

An audit with `--heads` prints all queries, and has promised to, so only `--since` lets it begin at an agreed point. It is an optimistic path: on any doubt the whole audit runs, which spared a second set of rules for findings.
The names of answered queries stay, at 67 bytes each in the file. Only a whole audit parses them.

Coordinators do not compare digests of days, as the study proposed: the three logs differ in order and times, so they have no common digest. Each goes back to its own mark, and eight days further.

## Measured

`audit-memory` exits 0, with 0.8 KB a query where the study had 23 to 30. That is one MiB between 45 and 46, and so near its limit of 1 KB.

`bench/years` gave a network on etcd and SeaweedFS 1,095 nights of 100 batches, with real objects, and 100,000 queries over three years. That is a 44th of the target's audit log, which did not fit the scratch space.
Three parties, twelve servers and all clients shared three cores, on a machine with a load of 80 to 290. These are single runs. "Before" is a release build, and "after" the profile `quick`.

| | before | after |
| --- | --- | --- |
| a start, until `dev up` returns | 355 s | 247 s, beside a rewrite of 512 batches |
| a whole audit | 93 s, 1,017 MiB | 117 s, 55 MiB |
| the next audit, with `--since` | 69 s, 1,010 MiB | 0.2 s, 48 MiB |
| one upload | 5.6 s | 1.6 s |
| a night of 100 hospitals | given up after 648 s, with 963 exits 3 | **not ended after 240 s**, when time ran out |

The erasure, the idle minute and the takeovers were not reached with either program. So `withdraw --wait` at this size is tested only by its parts.

With 50 listings at once SeaweedFS took over 2 s for each, so all were sent twice.

## The second look, with a profile

The night did end, in 13 s, so the one pass in `ledger/earlier.rs` had been enough. What was left was hardly the log, which a start reads in 2 to 3 s. It was the store:
a page of 1,000 objects costs SeaweedFS as much as 500 listings of single folders, and a page of 1,000 folders a thirtieth of that.

| what grew | now |
| --- | --- |
| A start listed all objects twice and all folders twice. Signatures waited for the first listing, and claims for the second. `dev up` listed all folders at each look. | A party signs once its timelines and its latest 100 batches are there, since an empty or old store lacks those. One listing of each kind runs in the background, and only `ready` and the deletion of unknown folders wait. |
| A job of over 200 batches swept the store, since its folders lie evenly among all others. An erasure did that four times. | Only the inventory sweeps. |
| A rewrite claimed its 512 folders in turn, and its last task wrote their 1,024 objects in turn. | Both go side by side. |
| `status` began another whole listing whenever the last had ended, and always took 8 s. | A listing that is too slow for it rests. |
| Each look at a hospital's batches searched an entry for each, and each look for an erasure went through all batches since. | `History` has indexes. |
| While rewrites rest, nearly all batches have a list to lose. The status searched for each every second, a rewrite went through them for each hospital, and a start did so for each list. | The index has each batch's first list, and a start builds it once. This was found by reading, and is not in the benchmark. |

**Wrong guesses.** Checkpoints of `History` were to be the cure for a takeover, and would have saved 2 s of 20. And a rewrite's 514 tasks were taken for a stage for each batch. They are one stage, and the time went in the task after it.

`bench/years` on a quiet machine of 32 cores, with stores in memory and release builds. Each network has 1.1 million rows, and the aged ones 109,500 small batches besides. "Before" is 03207f81 and a single run. The others are 6e7adb63, with the range of three runs.

| seconds | aged, before | aged | few batches |
| --- | --- | --- | --- |
| three takeovers, until a query has ended | 2.6 | 2.4 to 2.8 | 0.6 to 0.7 |
| until an upload has ended | 19.4 | 9.2 to 10.3 | 5.5 to 6.2 |
| until `status` says ready | 25.7 | 14.6 to 17.0 | 5.8 to 6.4 |
| one upload, with its comparison | 5.0 | 4.9 to 7.5 | 5.5 to 5.9 |
| a night of 100 hospitals | 9.6 | 9.5 to 13.0 | 8.5 to 10.6 |
| an erasure | 61.5 | 45.1 to 52.2 | 9.4 to 13.8 |
| `status` | 8.0 | 0.1 | 0.2 |
| `batches` | 2.2 | 2.2 to 2.8 | 0.1 |
| a first backup | | 98 | |
| a coordinator's memory, in MiB | 532 | 530 to 569 | 217 to 257 |

These runs still wrote a rewrite's objects in turn, and listed eight stretches at once. With 32 writes at once, **an erasure takes 30.1 to 30.9 s, or 2.7 times the median in few batches.** Half of it is three rewrites.
With four stretches, a takeover serves an upload after 8.4 to 9.1 s, and is ready after 19 to 21. A night takes 9.7 to 10.7 s.
The copies that age the network have no files of keys, which a store of format 5 would list too.
On six busy cores the earlier program took 127 s to be ready, and 138 s for an erasure.

**Nights in a row.** Four hospitals sent 76 nights with deletions onto 280,000 encounters, with two erasures, one withdrawal, and two revisions while the nights went on. All 87 answers and both revisions were DuckDB's, and the last nights took under 5 s, as the 30th did. Hundreds have not been run.

## What still grows

- **A list rewrites each of its hospital's batches by itself, and lists each in the log again.** A start reads all of that, and a coordinator takes about 3 kB for each sharing, with its listings. If 100 hospitals each sent a list every week, the third year would so add 300 MB and 2 s a week.
- A night reads all of a hospital's opt-out lists, and a job takes 128 batches or lists.
- A merge anew, or a revision, takes a job for each 128 batches, and each step goes through the choices of all steps before it.
- `batches` reads the hospital's shares. The proof of an erasure lists all folders, and a start all objects. The daily scrub and each backup read them all, and a backup copies the whole audit log again.

A refresh puts a hospital back to one batch, and can end its lists. **Bundles** would do that unasked, and were not built: a receipt, a withdrawal, a lost batch, a backup's inventory and an erasure's proof all go by one folder for each batch.
