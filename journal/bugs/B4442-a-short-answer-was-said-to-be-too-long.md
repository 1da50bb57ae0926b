# B4442. A short answer was said to have too many rows

- **How it showed.** In self-service, a `LEFT JOIN` of two groups, one without a match, was withheld since "the answer has more than 105 rows". The test's query says 83. 2fc72f49 does the same.
- **Cause.** The answer is rightly withheld: where zeros are hidden, no match must look like a few. All of a query's faults share one flag, and their messages were joined in reverse order of the alphabet. So the bound on rows came first, and read as a fact.
- **Fixed.** The error begins with "probably", and lists the other reasons after "or else". The small cell comes first, and names a group without a match. `SET small_cells = 'mark'` gives the answer, as it did before.
- **Test.** `a_short_answer_that_is_withheld_for_a_group_without_a_match_is_not_said_to_be_too_long`.
