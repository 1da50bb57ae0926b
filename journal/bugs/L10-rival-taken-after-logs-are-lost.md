# L10. Parties took a rival of a snapshot that they had acknowledged

**How it showed.** Both honest parties lost catalog and copy, and kept all shares. The proposer showed a rival that it had held back, and the count
was 1 for 4.

**Cause.** Nothing but the log said how far the log had gone.

**Fix.** Before a receipt, a party notes the snapshot in its catalog and in the store's folder `log-vouched`. It owes that snapshot, and takes no
rival (`Replica::owe`). The store's note is the whole entry, so a receipt for one that reached nobody else stops nothing.

If the others have lost the entries before it, `trefoil log resolve` at the cheat goes by the receipt alone.

**Test.** `parties_that_hold_the_shares_of_a_later_snapshot_take_no_rival_of_it` in `coordinator/src/ledger/tests/log/lost_logs.rs`. In
`store/tests/commit_model.rs`, `parties_that_all_lose_their_logs_keep_their_word_only_if_they_note_it` finds the bug without the rule, and not with
it.

**Cost.** One more durable write to the store and one to the catalog for each snapshot, and a listing of one file each second.
