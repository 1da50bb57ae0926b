# L621. One party could still understate a hold whose request had come twice

**How it showed.** In an attack on [L361](L361-one-party-could-understate-a-hold.md). A request for 30 days came twice at one honest party, as it does after a lost answer. The other honest party lacked the hold, and took a corrupt party's one day for good.

**Cause.** Each change raises the researcher's stamp, so the hold stood at a later stamp than its request's. L361 looked only for a request with that very stamp. Requests that overtake each other do the same.

**Fix.** Failing such a request, the last signed one before that stamp counts (`Holdings::lengthen`). It may be one that a request from a slow clock has since shortened. So it counts only at a party that has not granted it itself,
and only as far as another party has the hold.

**Tests.** `nor_if_the_request_came_twice` and `an_earlier_stamp_lengthens_only_a_hold_whose_request_was_missed_and_that_another_party_has_so_long` in `ledger/retained.rs`.

**Cost.** If a party has lost a hold and cannot see the signature that shortened it, a corrupt party can have it kept there until the earlier request's end. That takes room, and loses nothing.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L621 in `coordinator/src/records/tests`.
