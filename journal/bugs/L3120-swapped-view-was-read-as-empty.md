# L3120. A view or partition that was swapped was read as empty

**Found by** a model's test of hospitals' tools.

**How it showed.** An upload that began during the swap stored no rows, and succeeded.

**Cause.** The plan saw the new definition, and the rows were those of the older snapshot. No file or name had changed.

**Fix.** A locked relation also counts as reloaded if its rule or one of its partitions has gone since the snapshot, or if it has become a partition.

**Test.** `a_swap_of_a_view_or_a_partition_is_awaited` in `client/src/files/postgresql/tests.rs`.
