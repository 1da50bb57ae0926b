# W352. Groups that share patients passed for all but a few (open for joins that cannot be planned twice)

**How it showed.** In self-service, 19 of 40 patients are in each of two groups, and both cells were masked. `workload/more/top_diagnoses_in_cohort.sql` failed in that way on 240 patients.

**Cause.** [S300](S300-conditions-leave-out-a-few.md) added up the groups' patients, and took the sum for the number in them all. It is a few short of everybody by chance.

**Fix.** The patients of all the groups are counted on a copy of the rows (`together` in `policy/src/complements.rs`). That also finds a few who are left out of groups that share patients.

**What is open.** The planner gives the query with that copy half its budget. If that is not enough, or the plan is refused, rows with two or more inner joins, or with one on more than equalities, take the sum (`compile` in `plan/src/lib.rs`).
`workload/more/three_tables.sql` does at 75 million rows: it takes 0.27 of the budget, and 1.49 with the copy. A copy that is first grouped by the patient, or by the patient and the keys, was tried, and is over the budget too.
Their cells are masked, or the query fails, if the sum happens to be 1 to 10 below the number of the tables' patients. No number is wrong, and no row is left out.

**Test.** `the_patients_of_all_groups_are_counted_once_each` and `known_issue_groups_that_share_patients_can_pass_for_all_but_a_few` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients: under 2% more gates for most of the analysts' queries in self-service, and up to 20% for a few. For harder joins, up to 5% for the analysts'. A query that falls back, or is refused, is planned twice, which can take half a budget more.
