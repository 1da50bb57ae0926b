# W352. Groups that share patients passed for all but a few (open for harder joins)

**How it showed.** In self-service, 19 of 40 patients are in each of two groups, and both cells were masked. `workload/more/top_diagnoses_in_cohort.sql` failed in that way on 240 patients.

**Cause.** [S300](S300-conditions-leave-out-a-few.md) added up the groups' patients, and took the sum for the number in them all. It is a few short of everybody by chance.

**Fix.** The patients of all the groups are counted on a copy of the rows (`together` in `policy/src/complements.rs`). That also finds a few who are left out of groups that share patients.

**What is open.** Rows with two or more inner joins, or with one on more than equalities, still take the sum. To count them exactly was tried: planning them twice took `workload/more/three_tables.sql` over the planner's budget, so that it was refused, and `overlapping_pairs.sql` is as near to it.
Their cells are masked, or the query fails, if the sum happens to be 1 to 10 below the number of the tables' patients. No number is wrong, and no row is left out.

**Test.** `the_patients_of_all_groups_are_counted_once_each` and `known_issue_groups_that_share_patients_can_pass_for_all_but_a_few` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients: under 2% more gates for most of the analysts' queries in self-service, and up to 20% for a few.
