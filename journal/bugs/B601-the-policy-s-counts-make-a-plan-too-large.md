# B601. Under a study, the counts of patients can make a plan too large

**How it shows.** `judge random --min-cell 11 --scale 4 --class ties` is refused on the seeds 920480029, 920480030, 920480107 and 920480110, which are planned with no policy. At full size and with suppression,
3 of 120 random queries of `ties` and `general` were refused. The refusal is exit 2, before any work.

**Cause.** A window or a subquery that reads other patients' rows adds witnesses to each row (`policy/src/borrowed.rs`). The next one adds more for each of those, and a union pairs those of its inputs.
Three of these queries have 46 to 105, and each is counted by a sort of its own, in the query and again in a copy of it for each filter. At full size a sort takes 3 million steps or more, of 268 million.

**Attempts** (`a5ea35a5`, taken back). All who decide a filter were counted in one copy, so that a query read tables 36 times and not 320. Columns with `DISTINCT` aggregates were sorted apart. A grand total was
lowered once, and not again after each plan by scans that failed. Two of the four seeds were then planned on the judge's 300 rows, but not on 6,500, and the same 3 of the 120 were refused. A fifth of the others
changed, one to 77% more gates. More steps would not do either: these plans already reach the 2.5 GiB that planning may take. A fix has to count fewer witnesses, which changes what the policy can tell.

**Fix.** [The four rules](../policy-rules.md). A window needs no witness where its frame has the row itself, and a value keeps at most four counts.

**Test.** `windows_over_other_patients_that_are_read_twice_are_planned_under_a_study` in `plan/tests/steps.rs`.
