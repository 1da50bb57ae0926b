# W101. Intervals were multiplied, divided and averaged exactly

**How it showed.** `EXTRACT(EPOCH FROM AVG(b - a))` of timestamps, and `(b - a) / 7`, were often a microsecond off. `DATE_PART('epoch', b - a)` and `DATE_PART('second', ...)` were off in their last bit.

**Cause.** PostgreSQL keeps an interval's days and microseconds apart, and rounds each in floats. We rounded the whole length, once.

**Fix.** `convert/intervals.rs` takes PostgreSQL's steps. An interval's kind says how its length is divided, and where it cannot, the operation is refused.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** A count with `admit_date + length_of_stay * 1.5 * INTERVAL '1 day'` in its condition now costs 2,919 gates a row; whole days times an integer cost what they did. Refused: scaling, averaging or taking `DATE_PART('epoch', ...)` of an
interval that has days and perhaps more than 24 hours besides, such as a `SUM` of differences of timestamps (`EXTRACT(EPOCH FROM ...)` of it is exact); `AVG(DISTINCT ...)` of such differences;
and `(x || ' days')::interval` where `x` has more than six decimals.

W201 has lifted most of the first refusal.
