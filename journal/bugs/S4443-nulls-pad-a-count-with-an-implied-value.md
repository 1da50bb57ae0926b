# S4443. NULLs padded a count whose condition implies a value

- **Found by** the test of S4185.
- **How it showed.** In self-service, `COUNT(charge) FILTER (WHERE charge > 0 AND NOT victim)` was shown if many charges were NULL. It differed from `COUNT(charge)` by one patient's number of visits. No amount is told.
- **Cause.** The normal form writes `COUNT(x)` as a count of the rows with `x IS NOT NULL`, and drops that term beside `x > 0`. The rule of [lost values](../lost-values.md) then sees a count of rows, and the NULLs are among those that it drops.
- **Fix.** A count of rows is followed as a count of every number whose NULLs its condition rejects, in `FILTER` and in `WHERE`. [That refuses no more queries](../lost-values.md#numbers-that-a-condition-implies).
- **Test.** `nulls_pad_no_count_whose_condition_implies_a_value` in `judge/tests/policy/dropped_rows.rs`.
