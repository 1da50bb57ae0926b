# B6040. A worker that came back had lost its outputs

- **Found by** a model that read the code for the cause of [B5202](B5202-a-passing-cut-drops-sound-outputs.md).
- **How it would show.** A long query begins again although no process has ended. Each of these was enough:
  - A worker's connection to its coordinator broke, or the worker stood still for 3 s.
  - A worker reached a new coordinator more than 1.2 s late.
  - A party had no coordinator for two minutes, after which its workers forgot their jobs. A job may wait for 15.
  - A new coordinator was not asked for a merge within a minute, because another party was away.
- **Cause.** Each took silence for loss, and had the outputs dropped at all three parties.
- **Fix.** The scheduler keeps such outputs while it makes them again, and a coordinator takes in what a late worker brings. The last two times now outlast a party's longest absence. See [who holds an output](../who-holds-an-output.md).
- **Test.** `a_worker_comes_back_with_its_outputs` in the scheduler's simulation, and `a_worker_that_is_late_for_a_new_coordinator_brings_its_outputs` and `work_that_nobody_asks_for_is_kept_while_a_party_is_away` in `coordinator/src/jobs`. The worker's own 17 minutes have no test.
