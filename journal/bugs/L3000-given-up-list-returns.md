# L3000. A list whose merge was given up came back at a restart

**Found by** a model's tests of write errors.

**How it showed.** `withdraw --patients` exited 3, and its repeat exited 0. New rows of the patient were acknowledged. Party 0 restarted, and the first list took them out.

**Cause.** A failure was noted only in memory, so the next coordinator merged the list, with the last turn. The repeat had drawn another name.

**Fix.** [No party merges a change that a later one has overtaken](../order-of-changes.md). A list that fails says its name.

**Test.** `a_list_whose_merge_was_given_up_does_not_come_back_after_later_rows` in `coordinator/src/ledger/tests/sequence.rs`.
