# L142 (open). A release that a party has missed is lost if its signature comes late

**How it shows.** As [L141](L141-one-party-hides-a-release.md) did, but only if the honest witness fails to hand over the signed release in the round in which its stamp is taken, or has changes of over 64
researchers to pass on. The snapshot then stays kept until the hold ends, or is released again. No data is lost, and a withdrawal still erases it.

**Cause.** A party has one stamp for all of a researcher's holds. Once it has taken the others', an earlier release passes for one that it has seen.

**Considered, and not built.** To judge a release by the stamp of the hold itself would let an old release, from a machine whose clock is ahead, end a newer hold. That is worse.
To take a stamp only after both witnesses have been heard would close most of the gap, and is the next thing to try.

**Test.** `known_issue_a_missed_release_whose_signature_comes_late_leaves_the_hold` in `coordinator/src/ledger/retained.rs`.
