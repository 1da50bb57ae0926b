# T300. Tests could take a dead coordinator's socket for its successor

**How it showed.** By reading. The coordinator's tests share one process. A child that one of them starts has all its sockets until it runs its program, so a killed coordinator's port can stay open for a moment.

**Cause.** `await_first_coordinators` took any connection for a coordinator that had started, and some twenty tests then made a call that had to succeed. The cheat of `audit_logs.rs` bound such a port again at
once, and two tests there uploaded before their parties were ready.

**Fix.** The wait ends only when the other side hangs up in turn, which takes a coordinator. The cheat waits for its port, and the two tests for their parties.

**Test.** None was seen to fail so.
