# L3. A sweep deleted the shares of a batch that was acknowledged while it ran

**How it showed.** An interrupted upload was run again as a sweep began. It exited 0, and then no party had any of its raw shares.

**Cause.** The collector worked out once what to keep, and then deleted one folder after another.

**Fix.** Each folder is judged and deleted under one lock, which uploads, merges, signatures and receipts take too.

**Test.** `a_batch_that_is_acknowledged_during_a_sweep_keeps_its_shares` in `coordinator/src/ledger/tests/deletion.rs`. `store/tests/custody_model.rs` finds the bug without the lock.

**Cost.** An upload can wait for the deletion of one folder.
