# S3880, S3898. `batches` saved no receipt for a change that it listed

**Found by** two models' tests, of the core and of the operator's tools.

**How it showed.** A list of patients went in after its command was interrupted, and `batches` showed it. After a restore, `batches` exited 0 and confirmed, `reopen` passed, and the patients were back.

**Cause.** Only a change's own command saved its receipt.

**First fix.** A listing saved each acknowledgment that had no file. That caused S4001, L4005 and W4006, and left a gap: a change that no command and no listing had seen was lost unnoticed.

**Fix.** [The replay is gone](../after-a-restore.md). A person states the last change, counting interrupted commands, or the hospital refreshes.

**Test.** `a_lost_list_that_has_left_no_receipt_is_made_good_by_a_refresh_with_opt_outs` in `trefoil/tests/after_a_restore.rs`.
