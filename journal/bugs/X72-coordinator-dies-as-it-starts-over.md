# X72. A coordinator died without a word as it started over

**How it showed.** After its catalog was restored under it, it logged "starting over" and was gone. `trefoil/tests/log.rs` timed out in 4 of 21 runs on a busy machine.

**Cause.** The standard library's `exec` stops ignoring SIGPIPE before it replaces the process. Other threads were still writing to connections that were closing.

**Fix.** It calls `execv` itself, and leaves the signals as they are.

**Test.** `a_process_starts_over_while_another_thread_writes_to_a_closed_connection` in `trefoil/src/serve/mod.rs`.

**Cost.** None.
