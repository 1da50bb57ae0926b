# B4200. A full etcd stayed full for ten minutes if one member was slow to compact

- **Found by** `etcd_that_is_full_of_old_values_recovers_and_stays_small`, which failed about once in 60 runs (T3852), and a model's reading of the code.
- **How it showed.** The recovery lifted etcd's alarm, and a few writes later etcd was full again.
- **Cause.** The product was wrong, and the test was right. A physical compaction waits only for the member that is asked. All three were then defragmented, so a slower one kept its old values.
  It raised the alarm again, and a member is defragmented at most once in ten minutes. Until then its party could write nothing.
- **Fix.** Each member is asked for the same compaction just before its defragmentation. It answers that the revision is compacted, but only once its own compaction has ended.
- **Test.** `a_full_etcd_recovers_though_a_member_is_slow_to_compact` has one member drop a single value at a time. Before the fix its file still had 4,038,656 bytes after the recovery, with a quota of 4,000,000.
- **Not proved.** No log of the chance failures was kept, so this is a cause that fits them.
