# X75. One party could fill the log with merges anew

**How it showed.** Party 2 asked for one after another, and each was signed. Every entry stays in each coordinator's memory for good.

**Cause.** Only empty entries were rationed, and a merge anew needs no hospital's word either.

**Fix.** After 16 entries in a row in which no batch comes or goes, a party begins to merge anew as seldom as it signs an empty entry.

**Test.** `a_party_cannot_flood_the_log_with_merges_anew` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** After such a run, `remerge` can exit 3 for a few minutes. A proposer can still keep the workers busy with merges that it never commits, as it can stop the service.
