# L720. One party could cut short a hold that no signature proves

**How it showed.** By attacking the fix of [L342](L342-one-party-s-word-against-another-s-on-a-hold.md). The hold was from an earlier release, as every hold is after an upgrade; a revoked key's is alike.
Party 2 said that it ends in ten minutes. Parties 1 and 0 lost their records in turn, and each took that term. After it no honest party would have kept the snapshot (P41).

**Cause.** A party that has lost a hold takes the shorter of the other two's terms. Only a researcher's signature lengthened it again. Its own countersignature counted only while it had no such hold, and so did a claim.

**Fix.** Its countersignature gives it the whole term back, as far as one other party bears that out, unless it knows of a later request (`ledger/retained/countersigned.rs`).

**Test.** `nor_cut_short_by_a_cheat_while_the_others_lose_it_in_turn`, in that file.

**Cost.** If such a hold was shortened with a key that is revoked since, a corrupt party can give one that has lost its records the earlier term back.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L720 in `coordinator/src/records/tests`.
