# S620. One party could put a false steward's name into the audit

**How it showed.** In an attack on S350. A corrupt party showed a true fetch, with an innocent steward's name beside it, and a party that had lost the fetch copied both. With two witnesses it took the first one's name.
And `audit` said "released by" of any name in any one log.

**Cause.** Nobody signed a release, and only whether there was one was compared, not whose.

**Fix.** The steward signs the release, and each log keeps that signature. A name is copied only with it, by a key that is listed and not revoked, or if both witnesses give the same (`settle_steward` in `audit/restore.rs`).
`audit` names a steward whom two logs name. What one says alone is a note, with that party's number.

**Tests.** `a_steward_is_named_only_with_their_signature_or_by_both_witnesses` in `audit/restore/tests.rs`; `one_party_s_word_on_a_steward_is_shown_as_that` in `client/src/audit.rs`.
`a_release_and_a_fetch_stay_in_the_audit_while_the_parties_go_back_in_turn` shows that a true name still comes back from one witness.

**Cost.** The protocol changes, and the log has a new kind of record. The old kind is still read. Once a steward's key is unlisted or revoked, their releases take two witnesses.
