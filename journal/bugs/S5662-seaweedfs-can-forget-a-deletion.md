# S5662 (open). SeaweedFS can forget a deletion in an outage of its own

**Found by** a model, from SeaweedFS's behaviour while it fixed [S5400](S5400-seaweedfs-kept-erased-shares.md). It has not been reproduced.

**How it would show.** `--wait` exits 0 while a volume still has a deleted object.

**Cause.** The filer passes a deletion on about a second after it has confirmed it. If it crashes meanwhile, no volume may ever hear of it. And the master does not list a volume server that is down, so the coordinator does not ask that one.

**What helps.** [The deployment guide](../../deploy/README.md#erasure) has the operator's step after such an outage. A fix needs SeaweedFS's own check of volumes against the filer, which is not served over HTTP.

**Test.** None.
