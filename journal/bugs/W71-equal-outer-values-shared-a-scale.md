# W71: a correlated subquery took `1.0` for `1.000`

**How it showed.** A subquery that divided an outer `numeric` gave a quotient with too many digits, if another outer row had the same value with more.

**Cause.** Such a subquery is computed once for each distinct outer value, and a group has the greatest scale of its keys.

**Fix.** Where the scale of an outer column may vary, it is one more key.

**Test.** `judge/tests/numbers/scales.sql`.

**Cost.** That key, for such columns alone.
