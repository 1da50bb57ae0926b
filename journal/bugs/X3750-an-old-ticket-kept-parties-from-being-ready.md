# X3750. One old ticket kept all parties from being ready

- **Found by** a model's test of the fix of L3641, which caused it.
- **How it showed.** After an upgrade, `status` exited 3 for as long as a ticket lived whose snapshot 6f922d06 had deleted in part.
- **Cause.** An object that both holders had deleted counted as a fetch that had failed.
- **Fix.** The rebuilding passes over such objects.
- **Test.** `a_ticket_s_snapshot_that_nobody_can_make_whole_keeps_no_party_from_being_ready`.
