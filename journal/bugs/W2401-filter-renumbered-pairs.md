# W2401. A filter renumbered matched pairs

**Found by** a model's review of studies.

**How it showed.** A self-join on `pair`, with a condition on the partition on one side, joined people of different partitions.

**Cause.** Conditions on a partition moved below every window, but pairs are numbered across partitions.

**Fix.** A condition passes a window only if all its functions are `is_local`.

**Test.** `a_filter_on_the_partition_changes_no_pair`.
