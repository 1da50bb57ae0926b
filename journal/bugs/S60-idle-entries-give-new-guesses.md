# S60. A corrupt proposer got new guesses at a merge's proofs with each entry that it had made

- **How it showed.** By attacking the argument for refunds in docs/security.md. The refunds held, and the count's name did not. A merge's tries were counted under its parent.
  A proposer can have an empty entry, or a merge anew, committed with no hospital's word. So it could stop one short of 2^18 guesses, and of the alarm, and begin again without end.
- **Fix.** Tries count under the last snapshot in which a batch came or went.
- **Test.** `an_empty_entry_gives_no_new_guesses_at_a_merge_s_proofs`.
- **Cost.** None.
