# X4862 (open). After lost catalogs, a finished merge can be thrown away

- **Found by** a model's run of `scripts/promises/run --combined --orders`, with the seed 486008, on 93b05b7f.
- **How it shows.** Catalogs were emptied in turn during a merge. A later merge ran for 37 s to its end, and was then called off with "party 2: it keeps 3 other merges for snapshot 9". The proposer made an empty entry, and did all the work again.
- **Cause,** from the log and by reading. `check_room_for_draft` in `ledger/custody.rs` bounds the drafts of one number, and the refusal came only when the work was done.
- **Harm.** Time only: one more merge.
- **Test.** None.
