# L331. A discarded result could be fetched again, after old backups in turn

**How it showed.** By hand (P45). Once one party had gone back to a backup from before the discard, `tickets` listed the result as ready. Once all three had, `fetch` gave it.

**Cause.** No party learnt of a discard from another.

**Fix.** The researcher signs the discard, and each party keeps the signature until the ticket expires. At a start, and every minute, a party asks the other two about the tickets that it has, and discards those
for which either shows a signature that still counts. So one witness is enough, and no party can have a result deleted on its own word (`query/detached/mod.rs`).

**Tests.** `a_discard_comes_back_from_the_one_party_that_has_it` in `trefoil/tests/records.rs`; in `query/detached/mod.rs`,
`another_party_s_discard_counts_only_if_the_researcher_has_signed_it_for_that_ticket` and `a_slot_that_was_stored_without_room_for_a_discard_is_read`.

**Cost.** The protocol changes. A discarded ticket's record has the researcher's certificates. Two small calls a minute, while a party has tickets.
