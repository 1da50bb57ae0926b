# L300. One party could end a confirmed hold, whenever an honest one lacked it

**How it showed.** By attacking the fix of [L240](L240-a-failed-keep-ends-anothers-hold.md). Party 2 said that a hold had ended, and party 0 dropped it in three cases (P41):

- party 1 had undone another `keep`, and had yet to get this one;
- any other request of that researcher's had overtaken the `keep` at party 1;
- party 1 had lost its records, and then got a later request first. No honest party kept the snapshot after that.

**Cause.** If both others had a later stamp and lacked a hold, that was taken for its end. Absence is no evidence.

**Fix.** A party notes each ending: a release that took a hold away, with its stamp, and an undone request, with that request's. A hold ends by the researcher's signature, or if both others have such a note
of this very hold (`coordinator/src/ledger/retained/endings.rs`). An earlier release made no notes, so its holds end as before until another party has countersigned them.

**Test.** The first four in `coordinator/src/ledger/retained/attacks.rs`, of which the fourth also passed before, and `nor_is_one_ended_by_a_cheat_and_a_party_that_has_lost_it`.

**Cost.** Holds have one more field, and are still read without it. A party keeps eight notes for each researcher. One that has missed an ending with no signature that counts, and eight later ones, keeps that hold alone
until it is released or expires, as `snapshots list` shows.

**What a corrupt party can still do** is keep the party that has lost its records from taking the hold back. That party cannot tell it from an honest one which has seen the request undone, or a release by a key that is
revoked since. The snapshot's files stay, `snapshots list` names the hold, and `keep` renews it, as the third test shows. A further loss before that lost the snapshot, until [L342](L342-one-party-s-word-against-another-s-on-a-hold.md).

Holds are [certified records](../certified-records.md) now. The test of this case is marked L300 in `coordinator/src/records/tests`.
