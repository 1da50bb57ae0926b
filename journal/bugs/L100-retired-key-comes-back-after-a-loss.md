# L100. After the log had gone back, a retired signing key counted again

**How it showed.** A key was retired at snapshot 3, and the log then went back to 1, as after `--accept-loss` or with three old backups. Party 0, which had stolen the key, forged the
new snapshot 2. Both honest parties stored it, and a count of 20 came out as 13.

**Cause.** The network file retires a key by a number, and the log used that number again.

**Fix.** A signature on a number that some retired key may sign names the three keys in force, and counts beside no others. Nor does the next entry go back to an older key.
Whoever has the retired keys of both honest parties needs no new signature, and cannot be told from a backup that turns up: docs/runbook.md says to retire them again.
A first fix had each party note that for itself, which caused [L200](L200-held-back-entry-meets-a-retirement.md).

**Test.** `nor_after_the_log_has_gone_back_to_before_its_retirement` and `a_follower_cannot_have_an_entry_stored_that_the_other_must_refuse` in `coordinator/src/ledger/tests/log.rs`, and
`retired_keys_sign_nothing_after_an_entry_that_was_made_since_their_retirement` in `store/tests/log_copies.rs`.

**Cost.** A second form of signature, made only for such numbers.
