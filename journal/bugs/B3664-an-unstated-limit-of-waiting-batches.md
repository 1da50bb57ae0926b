# B3664. The limit of 64 waiting batches was not stated

- **Found by** a model's test of the operators' tools.
- **How it showed.** A hospital's 65th waiting upload exited 3 with no fault.
- **Cause.** The bound is meant, but neither the manual nor the message gave it.
- **Fix.** Both do.
- **Test.** None, since only words have changed.
