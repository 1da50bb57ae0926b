# W3: a fraction differed from its own maximum, mean or median

**Seen.** `x <= median(x)` counted 43 rows for 49, and `x - MAX(x) = 0` found none.

**Cause.** A quotient was an exact fraction until it was aggregated or sorted, and was then cut to 18 places. So it had two values.
A flag made a direct comparison allow for that, and all arithmetic lost the flag.

**Fix.** One rule, for W3 to W8: the front end rounds wherever PostgreSQL does, once, and nothing else rounds
([arithmetic.md](../arithmetic.md)). The flag, the 18 places and the analysis of uses are gone. A fraction with a secret denominator
cannot be aggregated or shown: that stops the planner.

**Test.** `extremes` in `crates/judge/tests/numbers.rs`.

**Cost.** See [W6](W6-averages-and-quotients-stay-exact.md).
