# W244. Under a study, a join with few patients hid the other inputs of a union

**How it showed.** Two joins that are not on the patient, united and grouped, gave no rows if one of them had few patients on its second side.

**Cause.** That side was counted beside the other inputs only if those had one patient in a row.

**Fix.** It is counted beside each choice of one patient from every other input, up to eight choices. Beyond those, a small count fails the query ([W246](W246-small-join-in-a-union-of-five.md)).

**Test.** `a_join_with_few_patients_hides_no_other_input_of_a_union` in `judge/tests/policy/outer_joins.rs`.

**Cost.** More counts of patients in such a union.
