# X6: a node whose log was on a full disk panicked

**How it showed.** The coordinator died at its next log line, and again at each start.

**Cause.** The logger reported a failed write on standard error, and that panics if it fails too. So did a command's last message.

**Fix.** Both ignore a failed write.

**Test.** `nodes_and_clients_work_with_their_logs_on_a_full_disk`.

**Cost.** Those lines are lost.
