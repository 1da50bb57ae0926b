# S2508. Computed zeros pad a sum of one patient

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Under a study, a sum of whole years of stay showed the one patient who had any.

**Cause.** Any function of an amount passed for an amount, whose zeros contribute.

**Fix.** What is rounded, and a difference from a capped or chosen value, are no amounts. A default that is a choice among constants is a default under a study too.

**Test.** `computed_zeros_pad_no_sum_under_a_study` in `judge/tests/policy/dropped_rows.rs`.
