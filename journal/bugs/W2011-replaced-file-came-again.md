# W2011. A replaced batch's file was taken again

**Found by** a model's review of faults.

**How it showed.** After a replacement, the old file went in beside its successor.

**Cause.** Only live batches were compared.

**Fix.** A batch is compared for as long as it or a successor is live, or an old list of patients that does not stand follows it.

**Test.** `a_replaced_batch_s_file_is_stale_until_nothing_has_its_place`, in `trefoil/tests/repeats.rs`.
