# W374. Under a study, a grouping over a full join named only its first side

**How it showed.** With suppression, take `few FULL JOIN patients` on the sex, group by the patient, and count by sex. The men were missing.

**Cause.** A row of that join is there for either side ([W242](W242-full-join-of-rows-left-a-large-group-out.md)), but its group named a patient of the first. All the men's rows named the same one, and passed for his alone.

**Fix.** A group names one of each side (`summed_up` in `policy/src/borrowed.rs`).

**Test.** `a_few_matches_take_no_large_group_out_of_distinct_rows` in `judge/tests/policy/large_rows.rs`.

**Cost.** One more minimum for each side.
