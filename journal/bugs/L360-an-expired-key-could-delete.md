# L360. With one corrupt party, a key that had expired could delete a result or end a hold

**How it showed.** In an attack on L331 and S350. A corrupt party showed a discard that was signed with a researcher's old key, and an honest party deleted a result that had been asked for after that key's expiry.
So did a key that one honest party had certified by mistake and revoked. The same keys could end a later hold, or have a result logged as fetched.

**Cause.** Only the handshake checked expiry, and a signature that a party passes on comes with none. And a certificate counted although its own party had revoked the key.

**Fix.** Such a signature needs two certificates that are neither expired nor revoked by their parties (`is_in_force` in `protocol/src/retention.rs`). For a ticket that is judged now, unless the key is the one that asked the query.
For a hold it is judged at the request's stamp, since a true release must count however late it comes. So a key can still sign for the time before its expiry, and one that is stolen must still be revoked.

**Tests.** `nor_with_a_key_that_is_no_longer_in_force` in `query/detached/mod.rs`; `a_key_that_has_expired_ends_no_later_hold` in `ledger/retained.rs`;
two more cases of `one_party_s_word_on_a_fetch_is_taken_only_with_the_researcher_s_request_for_it` in `audit/restore/tests.rs`.

**Cost.** If a query is discarded with another key than asked it, and that key expires, a party that then forgets the discard keeps the result until the ticket expires. Likewise a fetch then takes two witnesses.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L360 in `coordinator/src/records/tests`.
