# L723. Just after a release, `snapshots list` said that a party had forgotten it

**How it showed.** On real nodes, with no fault at all: `snapshots release 3` and then `snapshots list` gave the note "it was released, and another party has forgotten that". The fix of [L342](L342-one-party-s-word-against-another-s-on-a-hold.md) brought it.

**Cause.** The note went by what the other parties had last said, which may be a second old.

**Fix.** A party that saves a snapshot for which it does not answer asks the others again first (`ledger/retained.rs`).

**Test.** `no_party_is_said_to_have_forgotten_a_release_that_all_have_just_made` in `ledger/retained/attacks.rs`.

**Cost.** Such a listing takes one more round between the parties.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L723 in `coordinator/src/records/tests`.
