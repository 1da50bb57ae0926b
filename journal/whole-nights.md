# Nights in one merge, and one rewrite

**The problem** (plans/scale.md, items 1 and 2). With a party away, each upload exited 3 after 15 s and came back in its own time, and a takeover could split a night.
Once each hospital had withdrawn one patient, a night of 100 hospitals took 101 entries.

All figures are measured on three shared cores, in single runs. "After" is the profile `quick`, whose control code is hardly optimised, so its seconds are too high.

## One entry rewrites all hospitals' batches

| option | verdict |
| --- | --- |
| one job for each hospital, and one entry for all | It saves the commits, but not the 100 jobs, and needs a merge with many independent parts. |
| one circuit with a sort for each hospital | A hundred small sorts, each with its own tasks. |
| **one sort, whose key begins with the number of a set** | Chosen. The key had the table's number already, so this is a wider constant. With one set the graph is as before. |

`standing-lists TREFOIL 100` gives 2 entries in 24 s for a night with lists, beside 1 entry in 16 s without. The study had 101 entries in 65 s, beside 9 s. The 100 lists themselves take 2 entries.

An entry takes 512 batches, where it took 32. At a billion rows, `merge_costs` counts 131, 310 and 538 tasks for 32, 128 and 512 nightly batches.
After 100 nights, a list from every hospital so takes 20 entries at the least (paper), where the study asked for under 20. **Old batches are not bundled**, so a list still rewrites all of its hospital's years.

One set for all had a price that I saw only while writing it: the old code chose a hospital at random, so one batch that kept failing held up no other. Each failure now halves the hospitals of the next try.

## An entry names its parent's manifest

The flag is a numbered field of the change, and the manifest is left out of the bytes. `History` fills it in with the parent's `Arc`. A second type for resolved snapshots would have been stricter, but would have doubled each change in memory.
By itself it takes an entry with 1,000 chunks from 96 KB to under 400 bytes and its batches (counted by a test). With one rewrite a night, that is half of the manifests. A night's own entry still has all its commitments.
Two tests that forge a rival entry had to set the flag, and three that read the newest entry's file now pass over such entries.

## Uploads wait

| option | verdict |
| --- | --- |
| repeat the whole command | It reads the export again, which a pipe or a database does not allow, and the proposer hears nothing meanwhile. |
| wait 15 minutes on every exit 3 | A full disk or a lost batch would be named only after 15 minutes. |
| a typed cause in `Failure` | Right in the long run, but a new message, and coordinators of the last release lack it. |
| **ask all three for their status while calls fail** | Chosen. A party that is out of reach, has no worker, or is not ready and names no obstacle, is waited for. |

A call lies deep in several clients, so the patience is a task-local value that `persist` reads. Only `upload` and `withdraw` set it.

The proposer needed three things. A hospital announces itself from its first call until it submits, and no longer only while it reads its files. The clock of a gathering stops during an outage.
And after the first outage of a gathering, or a takeover with changes that had passed, the hospitals get 5 s to call again. My first design gave that after every outage, which a stream of faults could have drawn out for ever.

`bench/nights TREFOIL 100`, with two workers a party and standbys:

Each night took one merge, and no call exited 3. The old program was not run on this script; the study has its figures.

| fault | the night, s |
| --- | --- |
| none | 12 |
| a worker is killed, or paused for 15 s | 17, 18 |
| party 0's coordinator is killed, or paused for 15 s | 25, 26 |
| one party's workers are dead for 5 s | 21 |
| party 2 is dead, or paused, for 25 s | 57, 42 |
| party 0 likewise | 56, 41 |
| party 1 is dead for 100 s | 120 |

**Late batches.** Once a night has had its merge, a late batch waits for as long as a merge takes, if another hospital of the last night is missing too. That is the rent-or-buy rule, and it is tested only on a simulated clock.
The first merge of a night does not wait so, since among 100 hospitals one is always missing. `late-batch` measures the cost of one late batch, which no gathering changes.
