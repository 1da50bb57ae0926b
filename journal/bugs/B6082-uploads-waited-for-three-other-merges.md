# B6082. Uploads could wait for a rewrite, a change of the schema and a revision in a row

- **Found by** a model's run of `scripts/promises/run --combined --orders --seed 486004`, after [U21](U21-a-lost-disk-calls-a-merge-off.md) was fixed (P35).
- **How it showed.** Two parties lost their stores just after a rewrite, and the merge of four uploads with them. A change of the schema and then a revision went first, which took 129 of the uploads' 276 s.
- **Cause.** There were two rules for whose turn it is. An erasure gave way only after another erasure, and a change of the schema only after an entry that changed no batch. So each could follow the other.
- **Fix.** Both give way after any entry that did nothing for a hospital (`has_passed_hospitals_over` in `ledger/proposer.rs`), for a minute at most.
- **Test.** `hospitals_go_next_after_any_entry_that_was_not_theirs`.
- **Cost.** An erasure or a change of the schema can wait for one more merge.
