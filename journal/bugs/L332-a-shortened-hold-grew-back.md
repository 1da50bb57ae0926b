# L332. A shortened hold grew back, after old backups in turn

**How it showed.** By hand. A hold of 300 days was renewed for one day. After two parties in turn had gone back to a backup, it had 300 days again.

**Cause.** A party that followed the other two never took an earlier end than its own, so that neither could shorten a hold alone.

**Fix.** If both others have seen a later request for that very hold, it takes the middle one of the three ends (`Holdings::follow`). One party still cannot make it shorter than an honest party has it.
It can keep it long, as it can keep any snapshot's files by claiming a hold, within the limits.

**Tests.** `a_shortened_hold_stays_short_while_each_party_in_turn_goes_back` in `trefoil/tests/records.rs`; `nor_can_it_shorten_one_further_than_the_other_has_seen_it_shortened` in `ledger/retained.rs`.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L332 in `coordinator/src/records/tests`.
