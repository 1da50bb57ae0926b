# K1870 (open in part). Beside large sorts, other queries failed for want of an audit log

- **Found by** a model's run of [the hour of `held-out-5`](../long-jobs-memory.md#the-whole-hour).
- **How it showed.** With no fault in force, queries exited 3 with "the audit log cannot be written".
- **Cause.** A query gave its record 10 s to reach the disk. No write failed, but an `fsync` behind gigabytes of checkpoints takes longer than that.
- **Fix.** The wait begins anew whenever the log gets on. It ends after 10 s only if a write has failed meanwhile, and otherwise after 100 s in which none has ended. An auditor's page keeps its bound of 10 s, and then says that it is incomplete.
  The hour at full size has not been run again. [B3200](B3200-detaching-fails-on-a-slow-fsync.md) did the same for tables and tickets.
- **Test.** `a_record_waits_for_as_long_as_the_log_gets_on` and `a_record_does_not_wait_long_for_a_log_whose_writes_fail`.
- **Cost.** On a disk that hangs without an error, a query exits 3 after 100 s, and no longer after 10.
- **Second fix.** Outputs that lack memory were written without waiting for the disk, so they could keep it busy for any time. Now, for 30 s after the audit log or the catalog has waited 2 s, each worker writes three at a time, and waits for the disk with each.
  To do so always would bound the backlog outright, but would slow every large sort to the disk's speed. `spills_take_turns_and_wait_for_the_disk_only_while_that_is_behind` tests the worker's part. The effect on a busy disk has not been measured.
- **Left.** What the kernel already holds by then must still be written. If that takes over 100 s, a query fails: `known_issue_a_record_waits_for_a_sound_disk_that_is_busy_for_minutes`.
