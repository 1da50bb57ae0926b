# L100. After the log had gone back, a retired signing key counted again

**How it showed.** A key was retired at snapshot 3, and the log then went back to 1, as after `--accept-loss` or with three old backups. Party 0, which had stolen the key, forged the
new snapshot 2. Both honest parties stored it, and a count of 20 came out as 13.

**Cause.** The network file retires a key by a number, and the log used that number again.

**Fix.** Before a party merges onto a snapshot, it notes in catalog and store that every retired key ends there at the latest. It takes no later entry or signature by such a key from the others.
Whoever has the retired keys of both honest parties needs no merge, and cannot be told from a backup that turns up: docs/stolen-keys.md says to retire them again.

**Test.** `nor_after_the_log_has_gone_back_to_before_its_retirement` and `a_follower_cannot_have_an_entry_stored_that_the_other_must_refuse` in `coordinator/src/ledger/tests/log.rs`.

**Cost.** A new record, `signed/retirements`. If the lost snapshots turn up after a merge has begun without them, the key must be retired at another number before they count.
