# X9. An entry that was too large for etcd stopped the network

**How it showed.** 120 uploads with 400 tables made an entry of 2 MB. One party stored it, and etcd refused it for ever at another.

**Cause.** A merge was bounded in batches and not in bytes, and an entry was one cell.

**Fix.** An entry takes as many cells of 512 KiB as it needs, the first written last. The proposer stops gathering at 1 MiB of batches, and nobody
signs more than 15 MiB, of which 16 fit into a frame.

**Test.** `no_cell_is_too_large_for_etcd_and_no_entry_for_a_frame` in `store/tests/log_copies.rs`.

**Cost.** An earlier release reads an entry of several cells from the store alone.
