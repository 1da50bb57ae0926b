# X23: a client sometimes died of SIGABRT as it exited

**How it showed.** About one call in 400, after it had printed its answer.

**Cause.** Other threads ran on while the libraries' destructors did, and a TLS handshake that began after them aborted. A node could do the same.

**Fix.** The program flushes its output and leaves by `_exit`.

**Test.** `the_program_ends_without_running_the_destructors_of_its_libraries`.

**Cost.** The crate `signal-hook`, for a call that needs no `unsafe` here.
