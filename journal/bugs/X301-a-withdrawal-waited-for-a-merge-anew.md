# X301. A withdrawal waited for a merge anew, and then did the same again

- **How it showed.** In the check of promises a withdrawal took 133 counted seconds under 17 faults (P35). Faults cost it two merges, and then a merge anew of 46 s went first.
- **Cause.** A merge anew goes before all else, and took no change along. But a withdrawal merges from the raw batches too.
- **Fix.** The withdrawals that are ready go with it.
- **Test.** `a_withdrawal_does_not_wait_for_a_merge_anew_and_then_repeat_it`.
- **Cost.** If that merge is given up, their hospitals are told to try again. A withdrawal still takes as long as a merge of all batches, and a fault can still cost it one.
