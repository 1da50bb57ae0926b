# X5004. `REPAIR TABLES` waited an hour for a revision that could not be made

- **Found by** a model that tested the core.
- **How it showed.** With one store full, or a batch lost, it printed nothing and did not end.
- **Cause.** The parties answer "unavailable" whether the revision is under way or keeps failing.
- **Fix.** Every 15 s of waiting, the client asks each party for its self-test, losses and obstacles. If one is named twice running, it exits 3 with that (`client/src/retention/revision.rs`).
  An obstacle that is not this revision's ends the wait too. The revision then goes on, and a repeat finds it.
- **Test.** `refreshed_tables::a_repair_names_what_keeps_its_snapshot_from_being_made_again`.
