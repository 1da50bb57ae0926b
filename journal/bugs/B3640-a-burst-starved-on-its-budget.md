# B3640. A burst of queries starved on its own budget

- **Found by** a model's check of the promises.
- **How it showed.** Twelve queries came at once, with the budget for one, and were repeated on exit 3. None was answered in 75 s.
- **Cause.** Each party gave freed bits to whichever query looked first, so the three seldom chose the same.
- **Fix.** Freed bits go to the earliest query that waits.
- **Test.** `freed_bits_go_to_the_earliest_query_that_still_waits`.
