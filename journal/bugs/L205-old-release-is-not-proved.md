# L205 (open). A release cannot be proved after many later ones

**How it shows.** As [L141](L141-one-party-hides-a-release.md) did, but only if the party that has missed the release has also missed its researcher's changes to 64 other snapshots, those that are still kept included.
The snapshot then stays kept until the hold ends, or is released again. No data is lost, no answer is wrong, and a withdrawal still erases it.

**Cause.** A party keeps 64 signatures for each researcher, in one record. Without the signature a release takes the word of both other parties, and one is corrupt.

**Considered, and not built.** A higher limit only moves it, and the record must fit into one write. The next thing to try is a record of its own for each release that has ended a hold, kept until that hold would have expired.

**Test.** `known_issue_a_release_is_not_proved_after_many_later_ones` in `coordinator/src/ledger/retained.rs`.
