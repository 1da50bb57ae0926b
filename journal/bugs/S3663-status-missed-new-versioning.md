# S3663. `status` missed versioning that began after the start

**Found by** a model's test of operators' tools.

**How it showed.** A running party's bucket got versioning, and kept withdrawn shares. `status` warned only after a restart.

**Cause.** The coordinator inspected its store once.

**Fix.** It asks the bucket every 10 seconds, and keeps the last answer if none comes.

**Test.** `status_names_versioning_that_began_while_the_coordinator_ran` in `trefoil/tests/services.rs`.
