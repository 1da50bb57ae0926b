# W8: floats were exact fractions

**Seen.** `FLOOR(100 * (29::float / 100))` was 29 for 28. `x <= PERCENTILE_CONT(0.7)` passed 64 rows for 63.

**Cause.** A cast to a float changed no value, and no operation on floats rounded.

**Fix.** `Function::Float` rounds to 53 bits (`operators/src/number/float.rs`), after each cast and operation, and each step of `PERCENTILE_CONT`.
A cast to `numeric` keeps 15 digits. Sums of floats are exact and rounded at the end, since PostgreSQL's depend on its plan; docs/sql.md says so.

**Test.** `floats` in `crates/judge/tests/numbers.rs`, and `floats_are_right_to_the_last_bit` in `precision.rs`.

**Cost.** Much of `real` is refused ([W307](W307-real-was-refused.md)), and so is a `RANGE` frame with an offset over a float that need not be whole. A float that is worked out in every row costs a
division: `high_cost_persistence`, with `PERCENT_RANK`, went from 53,100 gates a row to 59,300.
