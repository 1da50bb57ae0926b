# S5400. SeaweedFS kept the shares whose erasure was confirmed

**Found by** a model that tested real processes.

**How it showed.** `--wait` exited 0, and all three volume servers still had the old objects and handed them out, 15 minutes later too.

**Cause.** SeaweedFS marks a deleted object, and compacts a volume only once 30% of it is garbage. Only versioning was asked about.

**Fix.** A bucket on SeaweedFS confirms nothing unless the coordinator knows its master and filer. It then has the volumes compacted after each withdrawal, and checks that. Settings alone, a tiny threshold and a short period, were rejected: they rewrite the store all day, and no party could see that they had worked.
A fixed pause for the filer's queue, which runs about once a second, was rejected too, since it is no evidence. SeaweedFS can still forget a deletion in an outage of its own, which the deployment guide covers.

**Test.** `seaweedfs_erases_only_when_it_is_made_to` in `store/tests/conformance.rs`, and `crates/trefoil/tests/erasure.rs`, which reads the volumes' files.
