# L361. One party could understate a hold to another that had lost it

**How it showed.** In an attack on L332. A hold was signed for 30 days, and a corrupt party claimed one day. The party that lacked the hold took one day for good, although the third showed it the signature.
By the code, since L332 the third would then take that end too, after going back to a backup from before a renewal.

**Cause.** A party takes the earlier of the other two's ends, and their stamp with it. The signed request was then no longer news.

**Fix.** A hold gets at least the end that was signed in the request by which it stands, within the party's limit (`Holdings::lengthen`). An older request has another stamp, so it lengthens nothing.

**Test.** `one_party_cannot_understate_a_signed_hold_to_another_that_lacks_it` in `ledger/retained.rs`.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L361 in `coordinator/src/records/tests`.
