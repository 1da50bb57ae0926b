# B26. `snapshots keep N` was refused after an empty entry

- **How it showed.** In the fault suite, the newest snapshot was "not kept" although no hospital had sent or withdrawn anything since.
- **Cause.** The entries that change nothing, which came with the new rules of deletion, replaced the newest snapshot like any other.
- **Fix.** A snapshot whose timelines are the newest one's can be kept. The suite's check took the very next entry to be the one that
  replaces a snapshot, and now takes the next that adds a batch.
- **Test.** `a_snapshot_that_only_an_empty_entry_has_followed_can_be_kept` in `coordinator/src/ledger/tests/log/held_back.rs`.
- **Cost.** None.
