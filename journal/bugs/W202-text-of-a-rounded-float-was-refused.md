# W202. The text of a rounded float was refused

**How it showed.** Since W100, `'Q' || CEIL(DATE_PART('month', d) / 3)` and `ROUND(x::float) || '%'` were refused.

**Cause.** PostgreSQL writes `-0` for some zeros, and the tree keeps no such sign.

**Fix.** The sign is worked out from the expression (`convert/signed_zero.rs`). Where that is out of sight, as for a column of a subquery, only a zero is an error.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** A comparison for each operand. Self-service refuses the second case on rows, since it can fail.
