# X10. A worker with another store hung every upload

**How it showed.** It wrote its part of each merge elsewhere, the merge was begun again without end, and `status` said ready.

**Cause.** A worker's store was never compared with its coordinator's.

**Fix.** A coordinator puts a new token in the store when it takes charge. A worker reads it for its hello, and again each second, and is let in only
if the coordinator reads the same. `status` names one that is turned away.

**Test.** `a_worker_with_another_store_gets_no_work_and_is_named` in `trefoil/tests/restores.rs`.

**Cost.** A field in the worker's hello and one in the status. Each worker reads one small file a second.
