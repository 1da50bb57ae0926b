# L240. A `snapshots keep` that failed ended the hold that another had been granted

**How it showed.** By reading. A researcher ran `snapshots keep N` twice at once. One failed at some party, and the other exited 0 for a hold that was then gone (P41).

**Cause.** A client that had seen no hold beforehand undid its failure with a release, which ends any hold.

**Fix.** It asks the parties to undo its own request, by that one's stamp. Each notes which requests a new lease was granted to, and ends it only when all of them are undone.
Nothing is signed for that, so no party can pass it on as a release.

**Test.** `a_keep_that_fails_does_not_end_the_hold_that_another_was_granted_meanwhile` in `coordinator/src/ledger/retained.rs`, and
`a_keep_that_one_party_refuses_takes_no_room_at_the_others` in `coordinator/src/tests/admission.rs`.

**Cost.** The protocol changes. The note was in memory, and is stored since [L300](L300-a-hold-ends-because-another-party-lacks-it.md).

Holds are [certified records](../certified-records.md) now. The test of this case is marked L240 in `coordinator/src/records/tests`.
