# Backups, and parties that know they have gone back

**Problem.** ed4d51c's `backup` mirrored the store. With the store not mounted, it deleted every share from the backup and exited 0. And three parties that come back from any copies agree with each other
perfectly, so patients and studies that were withdrawn since are answered again.

**What is copied** now follows from the signed log and the leases, and not from a listing. Small files are packed, and copied anew in each run: a year's audit log is small beside one timeline, which is new every night.
There is one generation, since each older one holds withdrawn rows. Two runs at once need no lock, which S3 could not give: only the latest run deletes, and only folders that its own log has replaced.

**Who may end the doubt after a restore.** These were judged on paper, and the last was built.

| rule | fails when |
| --- | --- |
| always the operator | never; but a single party's restore stops all queries until somebody accepts a loss that is none |
| one other party says that it was not restored | that one lies |
| both others say so | they have empty disks, as when systemd starts them before their restores |
| both others' disks are older than the backup | a clock is wrong |
| **both others show the random lineages that the backup has** | they come back from images of their disks, which nothing can notice |

Results are left out rather than guarded, since no researcher would discard them again. That costs a result whose snapshot is gone, as the loss of a disk always has.
Budgets need no code in the coordinator: they last a day, so `reopen` waits that long unless told not to.

**Wrong guesses.**

- That three backups make a network. Under load they end at three snapshots. The newest one's batches are at one party only, and after a rewrite those are a hospital's whole history. Hence `--up-to`.
- That a party can answer once its operator agrees. Such backups have no timeline in common, so the first query was admitted on a lost one, stalled, and blamed the store. A gap now also waits for the merge.
  A query on a timeline that both holders have lost in some other way still ends like that.

**Not done.** A backup has not been timed on a large store. Backups are not encrypted, as stores are not. `reopen` takes the operator's word that hospitals and stewards have repeated their withdrawals.
