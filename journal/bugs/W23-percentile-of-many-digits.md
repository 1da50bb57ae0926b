# W23. A percentile of many digits escaped its refusal

**How it showed.** `PERCENTILE_DISC(0.5500000)` gave 55 for 56.

**Cause.** Fractions of over six digits were exempt.

**Fix.** The value is checked, however it is written, and one with over six decimals that are not zero is refused.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
