# K1232. One party's claim could save a snapshot for ever

**How it showed.** In a review, before any release. A party said that it had inherited a lease of any length, under a name that nobody has. The others kept those files and counted
them against the room for leases, and nobody could release them, even after that party was replaced.

**Cause.** The bound on a claim's term, and its test, were lost when leases became certified records.

**Fix.** An inherited lease that lacks this party's vote is taken only within its longest term.

**Test.** `one_party_s_claim_saves_files_for_no_longer_than_a_lease_could` in `coordinator/src/records/tests/one_liar.rs`.
