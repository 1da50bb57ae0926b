# C13. The proxy ignored a snapshot, or an encoding, given at the start

**How it showed.** `PGOPTIONS='-c snapshot=1'` read the newest snapshot. A client in LATIN1 counted 0 rows for 2.

**Cause.** No parameter of a connection was read, and every unknown `SET` was accepted.

**Fix.** `proxy/src/settings.rs` takes both. A setting is honoured, or has one value, or is on a list of those on which no answer depends. Any other
is an error, as in PostgreSQL. A statement that is not UTF-8 is refused.

**Test.** `a_setting_that_could_change_an_answer_is_honoured_or_refused` in `trefoil/tests/postgres.rs`.

**Cost.** A client that sets something which is not on the list gets an error.
