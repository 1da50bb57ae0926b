# W4: equal fractions were different keys

**Seen.** `UNION` gave a third twice, and a join by sorting matched 746 rows for 2,200.

**Cause.** A third over the public denominator 3 stayed exact, and one over a secret denominator was cut to 18 places.

**Fix.** That of [W3](W3-fraction-differs-from-its-own-maximum.md): both are rounded where they are made, as PostgreSQL rounds them.

**Test.** `keys` in `crates/judge/tests/numbers.rs`. The generator of random queries now makes fractions as keys and in comparisons.
