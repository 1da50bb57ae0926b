# X4862. After lost catalogs, a finished merge could be thrown away

- **Found by** a model's run of `scripts/promises/run --combined --orders`, with the seed 486008, on 93b05b7f.
- **How it showed.** Catalogs were emptied in turn during a merge. A later merge ran for 37 s to its end, and was then called off with "party 2: it keeps 3 other merges for snapshot 9". The proposer made an empty entry, and did all the work again.
- **Cause.** A party signed two merges for one number at most. Once an empty entry had been tried in vain, it ran a merge all the same, and refused it at the end.
  That was meant for a party that rations empty entries, and signs another only after a merge. It also happened when a fault had made the empty entry fail.
- **Fix.** A party runs no merge that it would not sign. It tells both others that it needs an empty entry, and on that word each signs one beyond its ration (`ledger/empty_entry.rs`).
  Drafts are also much rarer, since [a lost disk calls no merge off](U21-a-lost-disk-calls-a-merge-off.md).
- **Tests.** `a_merge_that_a_party_would_not_sign_is_not_run`, in which another party's ration is now used up, and `another_party_s_word_doubles_the_ration_of_empty_entries_and_no_more`.
- **Cost.** A corrupt party can have two empty entries made in 150 s, where it was one. If an honest one needs a third so soon, uploads exit 3 until it may be signed.
- **Left.** A party that starts takes each draft that it finds as signed. If it finds two that it had not counted, as in an old store, it still refuses the merge under way.
