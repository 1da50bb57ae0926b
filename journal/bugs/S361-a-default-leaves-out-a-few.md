# S361. In self-service, a default other than zero leaves a few patients out of a sum (open)

**How it shows.** `SUM(COALESCE(CASE WHEN NOT one THEN x END, 1))` is shown. It is everybody's `x` but one patient's (P55). The total less this is that patient's value, as any subtraction gives it.

**Cause.** [S360](S360-a-sum-leaves-out-a-few.md) takes a patient for outside a sum only if all their terms are NULL or zero.

**Tried.** To count those with a default as outside too is one line in `passed_over`. It masks sums that `nor_do_they_have_fewer_below_a_constant` needs to see, where eight of 30 patients have a default.

**Test.** `known_issue_a_default_other_than_zero_leaves_a_few_out_of_a_sum` in `judge/tests/policy/self_service.rs`.
