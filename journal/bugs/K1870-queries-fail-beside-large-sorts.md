# K1870. Beside large sorts, other queries failed for want of an audit log

- **Found by** a model's run of [the hour of `held-out-5`](../long-jobs-memory.md#the-whole-hour).
- **How it showed.** With no fault in force, queries exited 3 with "the audit log cannot be written".
- **Cause.** A query gave its record 10 s to reach the disk. No write failed, but an `fsync` behind gigabytes of checkpoints takes longer than that.
- **Fix.** The wait begins anew whenever the log gets on. It ends after 10 s only if a write has failed meanwhile, and otherwise after 100 s in which none has ended. An auditor's page keeps its bound of 10 s, and then says that it is incomplete.
  The hour at full size has not been run again. [B3200](B3200-detaching-fails-on-a-slow-fsync.md) did the same for tables and tickets. Checkpoints still share the disk's queue with the log.
- **Test.** `a_record_waits_for_as_long_as_the_log_gets_on` and `a_record_does_not_wait_long_for_a_log_whose_writes_fail`.
- **Cost.** On a disk that hangs without an error, a query exits 3 after 100 s, and no longer after 10.
- **Left.** A sound disk that is busy for over 100 s still fails a query: `known_issue_a_record_waits_for_a_sound_disk_that_is_busy_for_minutes`. A longer wait would pass the limit on a call, so checkpoints would have to leave the log's queue.
