# W352. Groups that share patients passed for all but a few

**How it showed.** In self-service, 19 of 40 patients are in each of two groups, and both cells were masked. `workload/more/top_diagnoses_in_cohort.sql` failed in that way on 240 patients.

**Cause.** [S300](S300-conditions-leave-out-a-few.md) added up the groups' patients, and took the sum for the number in them all. It is a few short of everybody by chance.

**Fix.** The patients of all the groups are counted on a copy of the rows (`with_outsiders` in `policy/src/complements.rs`). That also finds a few who are left out of groups that share patients.

That copy at first had half the planner's budget, and hard joins fell back on the sum. There is no fallback now: `workload/more/three_tables.sql` is planned with the copy.

**Test.** `the_patients_of_all_groups_are_counted_once_each` and `groups_that_share_patients_do_not_pass_for_all_but_a_few` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients: under 2% more gates for most of the analysts' queries in self-service, and up to 20% for a few. For harder joins, up to 5% for the analysts'. Three queries that sort for a join on the visit had taken the sum, and cost 47 to 86% more.
