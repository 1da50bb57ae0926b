# W4163. `REFRESH TABLE` fed a table its own rows

- **Found by** a model that tested the fix of [W4160](W4160-refresh-keeps-an-old-source.md). No release had it.
- **How it showed.** `excluded` was drawn from `cohort`, and its patients were deleted from `cohort`. With no new data, `REFRESH TABLE cohort, excluded` emptied `excluded`, the next one put the excluded patients back into `cohort`, and the third took them out again. Two tables that had taken rows from each other grew with each refresh: their sums were 30, 45 and 60.
- **Cause.** A refresh took the present definition of a source, although that had a copy of the table itself.
- **Fix.** Such a refresh is refused, and `KEEP SOURCES` gives the right rows. A copy is recognised by its name, so one of an earlier table of that name is refused too.
- **Test.** `refreshed_tables::a_refresh_does_not_feed_a_table_its_own_rows`.
