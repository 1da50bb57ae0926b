# S4443 (open). NULLs pad a count whose condition implies a value

- **Found by** the test of S4185.
- **How it shows.** In self-service, `COUNT(charge) FILTER (WHERE charge > 0 AND NOT victim)` is shown if many charges are NULL. It differs from `COUNT(charge)` by one patient's number of visits. No amount is told.
- **Cause.** The normal form writes `COUNT(x)` as a count of the rows with `x IS NOT NULL`, and drops that term beside `x > 0`. The rule of [lost values](../lost-values.md) then sees a count of rows, and the NULLs are among those that it drops.
- **A fix** is to follow every number whose NULLs a count's condition rejects. That adds a count of patients to each `COUNT(*) FILTER (WHERE x > 0)`, and was not tried.
- **Test.** `known_issue_nulls_pad_a_count_whose_condition_implies_a_value` in `judge/tests/policy/dropped_rows.rs`.
