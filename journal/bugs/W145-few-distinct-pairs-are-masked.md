# W145. Under a study, a count of few distinct pairs was masked

**How it showed.** `COUNT(DISTINCT (sex, race))` was masked, or withheld the answer, if there were fewer than 11 such pairs, however many patients had them.

**Cause.** It is converted to a count of the first row of each pair, and the policy counted the patients of those rows alone.

**Fix.** A count of first rows that reads nothing but their partition is the same whichever rows are first, so all the rows are behind it (`policy/src/distinct_rows.rs`).
That holds after `DISTINCT ON` too, so the two need not be told apart. As for one column, enough patients must have a member that is neither NULL nor a stand-in.

**Test.** `a_count_of_few_distinct_pairs_has_the_patients_of_all_its_rows` in `judge/tests/policy/approved.rs`.

**Cost.** The patients of all the rows are counted. No plan changes in self-service, or where the patient is among the members.
