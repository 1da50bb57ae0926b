# B4402. A job's branches were counted as sharing their memory

- **Found by** a model's simulation of the full-size plans of `workload/held-out-5`.
- **How it showed.** `sas_follow_up_after_discharge` held 1.48 times the memory that its workers offered, once it was allowed all of it. Before that, the part that was kept for the cache and for short jobs hid most of the excess.
- **Cause.** An attempt that is placed before its inputs exist was taken to run in the memory that the job's running attempts give back. But it may wait for a quick branch, and then runs beside a slow one.
- **Fix.** A long job's early attempts count in full, and may take a twentieth of a worker's memory. A short job's are counted as before, so its next stage may begin while the last proofs of the one before still have their memory. In the simulation that was up to 15% too much, for 35 ms.
- **Test.** `branches_that_run_side_by_side_do_not_share_their_memory`.
