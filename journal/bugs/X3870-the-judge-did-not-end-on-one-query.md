# X3870. The judge did not end on one query

- **Found by** a model's run of `judge random --class general --seed 373030585 --count 1`.
- **How it showed.** It was stopped after 9 minutes of processor time, at 4 GB. A real network with the same rows answered in 9 s.
- **Cause.** Nothing loops. The query has a `CUBE` with a date, and a quotient of about two million gates for each group. On some data the judge forces shuffles, and the planner then lists
  some 200,000 possible groups in place of sorting 64 rows. In the judge's chunks of 128 rows, each gate ran 1,599 times.
- **Fix.** The judge forces no shuffles on a plan that would then have over 2^29 steps (`judge/src/plain.rs`). This one goes from 921 million to 1.8 million.
- **Left.** The planner listed the groups though the quotient made that the dearer plan.
- **Test.** `random::a_dear_formula_of_many_possible_groups_is_judged`.
