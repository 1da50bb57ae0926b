# B3410. A batch with lost shares waited behind the uploads that it blocked

**Found by** a model's check of the clients' record, as a lead.

**How it showed.** Sending the batch again exited 3 after a minute, since another upload kept the work folder locked.

**Cause.** Every upload took the folder's turn, so that its rows could be compared with those before it. An upload that the parties put off keeps that turn while it tries again.

**Fix.** A batch that the log already has is compared with nothing, and takes no turn.

**Test.** `a_batch_that_is_in_is_sent_again_while_another_upload_has_the_work_folder` in `trefoil/tests/repeats.rs`.
