# B9. `snapshots keep` was refused when a snapshot was committed

- **How it showed.** With no number given, it ended with exit 2, "snapshot 1 is not kept".
- **Cause.** The client chose the newest number, which was replaced before the request arrived.
- **Fix.** It tries again with the next, and ends with exit 3 if the parties never agree.
- **Test.** `a_snapshot_that_is_replaced_as_it_is_kept_gives_way_to_the_next` in `coordinator/src/tests/admission.rs`.
- **Cost.** None.
