# B3167. Medians and lists are dear in self-service

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** At 4,400 rows, five queries sent 22 to 105 times the bytes of 6f922d06. One more passed the planner's limit, in an unoptimised build.

**Cause.** The fix of S2505 joins a percentile back to its rows, and that of S2506 has two windows for each list and condition, once for each end.

**Fix.** None yet. A percentile's own sort could count its sides, and the two ends could share their courses.

**Test.** `known_issue_a_list_costs_many_times_more_in_self_service` in `judge/tests/policy/costs.rs`.
