# X4862. After lost catalogs, a finished merge could be thrown away

- **Found by** a model's run of `scripts/promises/run --combined --orders`, with the seed 486008, on 93b05b7f.
- **How it showed.** Catalogs were emptied in turn during a merge. A later merge ran for 37 s to its end, and was then called off with "party 2: it keeps 3 other merges for snapshot 9". The proposer made an empty entry, and did all the work again.
- **Cause.** A party signed two merges for one number at most. Once an empty entry had been tried in vain, it ran a merge all the same, and refused it at the end.
  That was meant for a party that rations empty entries, and signs another only after a merge. It also happened when a fault had made the empty entry fail.
- **Fix.** A party runs no merge that it would not sign. It asks for an empty entry before a third merge, and if that fails it runs the third and signs it. It refuses a fourth before it begins (`check_signable` in `ledger/custody.rs`).
  Drafts are also much rarer, since [a lost disk calls no merge off](U21-a-lost-disk-calls-a-merge-off.md).
- **Test.** `it_is_run_after_all_if_another_party_signs_no_empty_entry` now demands that no empty entry follows.
- **Cost.** A corrupt proposer can make a party keep three signed timelines for one number, where it was two. With three such drafts just after an empty entry, uploads exit 3 for up to 150 s, until the next may be signed.
