# B3167. Medians and lists are dear in self-service

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** At 4,400 rows, five queries sent 22 to 105 times the bytes of 6f922d06. One more passed the planner's limit, in an unoptimised build.

**Cause.** The fix of S2505 joins a percentile back to its rows, and that of S2506 has two windows for each list and condition, once for each end.

At 75 million rows, self-service refuses `more/active_by_year` and `survey/discontinuity_at_sixty_five`, since those windows make the plan list pairs.

**Fix.** None. Three were tried, and each made some query dearer. The numbers are thousands of gates a row, at 4,300 rows and at 75 million.

| attempt | query | before | after |
| --- | --- | --- | --- |
| both ends from one grouping of the courses | `stroke_incidence_per_person_year` | 350, 197 | 468, 326 |
| a column for each value of the list, in place of the windows | the same | 350, 197 | 754, 15 |
| | `discontinuity_at_sixty_five` | 587, refused | 124, 8 |
| | `active_by_year` | 155, refused | 233, refused |
| a percentile's sides from each patient's least and greatest value | `cohort/median_stay` | 91, 2.8 | 11, 2.8 |
| | `general/median_stay` | 28, 0.3 | 65, 2.1 |

The second is the most promising: with three years in place of ten, `active_by_year` took 0.7 at full size.

**Test.** `known_issue_a_list_costs_many_times_more_in_self_service` in `judge/tests/policy/costs.rs`.
