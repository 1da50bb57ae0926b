# L142. A release that a party had missed was lost if its signature came late

**How it showed.** As [L141](L141-one-party-hides-a-release.md) did, if the honest witness failed to hand over the signed release in the round in which its stamp was taken. The snapshot then stayed kept.

**Cause.** A party had one stamp for all of a researcher's holds. Once that had grown, an earlier release passed for one that it had seen. To wait for both witnesses would not have been
enough: any later change by the researcher raises the stamp too.

**Fix.** Each hold has the stamp at which it was last known to stand, and a release is judged by that. It is the party's stamp and not the researcher's clock, so an old release from a
clock that was ahead ends no newer hold. A party asks for the signatures whenever another's stamp changes, and every five minutes; the researchers of a round are drawn at random.

**Test.** `a_missed_release_ends_the_hold_however_late_its_signature_comes`, `nor_if_the_signature_comes_only_after_later_changes_and_a_restart` and
`an_old_release_from_a_clock_that_was_ahead_ends_no_newer_hold` in `coordinator/src/ledger/retained.rs`.

**Cost.** Holds have one more field, and are still read without it. Two more small calls for each researcher every five minutes. What was left is [L205](L205-old-release-is-not-proved.md).

Holds are [certified records](../certified-records.md) now. The test of this case is marked L142 in `coordinator/src/records/tests`.
