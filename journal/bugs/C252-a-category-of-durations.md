# C252. A category of durations was stored as numbers

**How it showed.** A Parquet column of durations with a dictionary, as pandas writes a category, was acknowledged with its counts of seconds.

**Cause.** C203 looked at the type in the hints, and not at that of a dictionary's values.

**Fix.** It looks at those.

**Test.** `a_category_of_durations_is_not_taken_for_numbers` in `client/src/files/tests.rs`.
