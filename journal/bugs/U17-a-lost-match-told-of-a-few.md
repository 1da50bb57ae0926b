# U17. An outer join's condition, or a join on the patient, told of a few patients

- **Found by** a model that read the journal.
- **How it showed.** In self-service, a count of the patients with a match differed by one with a condition of a `LEFT JOIN`, an `EXISTS` flag or a `NOT EXISTS`.
  And `SUM(days) FROM stays JOIN people` differed from the plain sum by the days of the one patient whom `people` lacks, if that column can be neither NULL nor zero.
- **Cause.** Only numbers and dates were followed through outer joins, and required columns were exempt from the count at inner joins.
- **Fix.** Wherever a match bears on a cell, the patients who lose one are counted as in an inner join (`policy/src/matches.rs`). The exemption is gone. [Branches and matches](../branches-and-matches.md) has the costs.
- **What stays.** A count over an inner join on the patient can be a few less than a count of one table. That is the subtraction of two large cells, as in [S4185](S4185-another-group-hides-a-lost-value.md), and tells a number of rows and no value.
- **Tests.** `no_condition_takes_the_matches_of_a_few`, `a_join_on_the_patient_takes_no_required_values_from_a_few` and the random `nor_does_any_lost_match`, in `judge/tests/policy/matches.rs`. They fail without the fix.
