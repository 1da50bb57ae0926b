# W145 (open). Under a study, a count of few distinct pairs is masked

**How it shows.** `COUNT(DISTINCT (sex, race))` is masked, or withholds the answer, if there are fewer than 11 such pairs, however many patients have them.
`SELECT COUNT(*) FROM (SELECT DISTINCT sex, race ...)` is answered.

**Cause.** It is converted to a count of the first row of each pair, and the policy counts the patients of those rows alone.

**Considered, and not built.** The policy cannot tell that count from one after `DISTINCT ON`, once the normal form has made a filter of it. A count of distinct dense ranks would read all rows,
but its window is not by patient, so self-service would lose `COUNT(DISTINCT (patient_id, day))`.

**Test.** `known_issue_a_count_of_few_distinct_pairs_is_masked` in `judge/tests/policy/approved.rs`.
