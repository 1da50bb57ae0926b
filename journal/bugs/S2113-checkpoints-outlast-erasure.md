# S2113. `--wait` said "erased" while checkpoints stayed

- **Found by.** A model's tests under faults.
- **How it showed.** A store refused to delete them, and the command exited 0.
- **Cause.** The sweep only logged that, and the proof never looked.
- **Fix.** A batch stays until the checkpoints are gone. The proof deletes them too, or fails.
- **Test.** `no_checkpoint_outlasts_an_erasure` in `coordinator/src/ledger/tests/erasure.rs`.
