# L205. A release could not be proved after many later ones

**How it showed.** As [L141](L141-one-party-hides-a-release.md) did, but only if the party that had missed the release had also missed its researcher's changes to 64 other snapshots.
The snapshot then stayed kept until the hold ended, or was released again.

**Cause.** A party kept 64 signatures for each researcher, in one record. Without the signature a release takes the word of both other parties, and one is corrupt.

**Fix.** A release that has ended a hold gets a record of its own, by researcher and snapshot, and keeps it. A party that asks for signatures says which of these it has, and
gets 64 others a round, those of its own holds first. So they also outlast losses in turn.

**Test.** `a_release_is_proved_after_many_later_ones_even_by_a_party_that_has_been_rebuilt` in `coordinator/src/ledger/retained/attacks.rs`.

**Cost.** The protocol changes. A few kilobytes in catalog and store for each snapshot that a researcher has ever kept and released. With a corrupt party's help a researcher can have one
stored for every snapshot of the log, and no more.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L205 in `coordinator/src/records/tests`.
