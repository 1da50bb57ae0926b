# W106. Frames and statistics of pairs did not round to floats

**How it showed.** `RANGE 1 PRECEDING` over floats beyond 2^53 had other rows. `CORR(n / 7.0 * 7 / n, id)` was a number where PostgreSQL has NULL.

**Cause.** PostgreSQL rounds a frame's ends, and makes floats of the arguments of `CORR`, `COVAR_` and `REGR_`.

**Fix.** A float of more than 15 digits is an error as the key of such a frame. An integer or a quotient is rounded before it enters those statistics.
A decimal is not: up to 15 digits, different decimals are different floats.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** One rounding for each row of a quotient: `CORR(charge / 7, dx_group)` now costs 18,302 gates a row. Nothing for an integer whose public range is below 2^53.
