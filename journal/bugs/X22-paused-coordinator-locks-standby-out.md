# X22. A coordinator paused inside a write locked its standby out

**How it showed.** The standby logged "database is locked" for as long as the pause lasted.

**Cause.** SQLite's lock is a process's until it ends.

**Fix.** After 5 s without the lock, a coordinator ends the holder, if that is this very program and is stopped (`store/src/catalog/paused.rs`). It
would have exited anyway, on finding itself replaced.

**Test.** `a_coordinator_that_is_paused_inside_a_write_keeps_no_standby_out` in `store/tests/catalog_in_a_folder.rs`.

**Cost.** Such a takeover takes about 7 s. It needs Linux 5.1 (X111), and one account and process namespace; a holder that is frozen with its container is not
reached, and such coordinators need etcd.
