# W12. An interval from a concatenation multiplied all its parts

**How it showed.** `(n || ' days 12 hours')::interval` was n times 36 hours.

**Cause.** Whatever followed `n` was taken for its unit.

**Fix.** Anything but one unit is refused. Two constant texts are joined first.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
