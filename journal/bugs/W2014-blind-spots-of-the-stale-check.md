# W2014. Stale exports passed after a wider type, or beside a waiting upload

**Found by** a model's review of faults.

**How it showed.** One file counted twice after a column was widened, and if its first upload still ran or had exited 3.

**Cause.** A value was hashed as its type stores it, and the parties named only batches in the log.

**Fix.** Values are hashed without their types. Waiting batches are compared too. Uploads from one work folder take turns between the comparison and their offer; those from different folders can still cross in that instant.

**Test.** `each_file_is_stale_by_itself_however_small_and_whatever_its_types` and `an_export_is_compared_with_uploads_that_run_or_wait`, in `trefoil/tests/repeats.rs`.
