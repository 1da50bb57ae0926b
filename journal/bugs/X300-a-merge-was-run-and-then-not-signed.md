# X300. After restarts, a merge was run in full and then not signed

- **How it showed.** Withdrawals took twice their time in runs with many faults (P35; [T202](T202-a-mutant-was-missed.md)).
- **Cause.** A party keeps at most two merges that it may have signed for one number, and after a restart that is all it finds. It refused a third only when asked to sign it.
- **Fix.** It looks before the merge, and asks for the empty entry then. If one has been tried for that number in vain, the merge runs as before: a party that has just signed an
  empty entry signs another only after it has been asked to sign a merge.
- **Test.** `a_merge_that_a_party_would_not_sign_is_not_run`; `it_is_run_after_all_if_another_party_signs_no_empty_entry` guards the exception.
- **Cost.** Each job of a merge lists the store's folders once.
