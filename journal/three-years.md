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

**The night at this size is still open.** The coordinators were busy, and the store idle. By reading, the cause is `ledger/earlier.rs`: one answer went seven times through the hospital's 1,095 batches, and each upload asks again every 5 s until it is admitted.
It now goes through them once. That was neither profiled nor timed again, and each call still grows with the hospital's own batches.

With 50 listings at once SeaweedFS took over 2 s for each, so all were sent twice. There are now 8, which was not timed again either.
A rewrite of 512 batches took 85 and 156 s there, of which its job took about 20. The rest went before the job, where each folder is claimed in turn, and uploads wait meanwhile.

## What still grows

- A takeover reads the whole snapshot log into memory, and then reads each entry's second copy. It also lists all objects before it merges or takes uploads. A checkpoint of `History` would end the first.
- `trefoil status` lists all objects, since operators replace disks on its word. The daily scrub and each backup read them all, and a backup copies the whole audit log again.
- A list rewrites all of its hospital's batches, and lists each in the log again. A night reads all of a hospital's standing lists. A refresh puts both back to one batch.
- A merge passes once over the names of all batches.
