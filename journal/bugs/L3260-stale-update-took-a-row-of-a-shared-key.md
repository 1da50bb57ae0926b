# L3260. A stale update took out another row of its key

**Found by** a model's test of the fixes to uploads.

**How it showed.** Under `trefoil: key`, one batch updated a key and added a second row with it. The next batch had the same update by mistake. It passed, and the second row was gone.

**Cause.** The fix of B3125 let an update repeat any part of a table's last batch. That is harmless only if no two rows share a key.

**Fix.** The exception now needs a unique key.

**Test.** `a_stale_update_takes_no_other_row_of_a_shared_key` in `trefoil/tests/repeats.rs`.
