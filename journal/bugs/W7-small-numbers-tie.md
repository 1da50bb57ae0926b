# W7: small numbers tied, and sorted wrongly

**Seen.** `ORDER BY EXP(-40 - 3 * g) LIMIT 1` gave the largest. `EXP(-100) > 0` was false. A `CORR` of small numbers was wrong from its fourth digit.

**Cause.** Keys had 18 places, and answers, roots and the arguments of `CORR` 15. `EXP` below -87 was 0.

**Fix.** No number of places is fixed. A value has the unit that its public range needs for all its significant digits, and the answer carries that same
value, so the client sorts by it.

**Test.** `small` in `crates/judge/tests/numbers.rs`, and `digits_that_cannot_be_worked_out_are_an_error` in `precision.rs`.

**Cost.** `EXP` of less than -200 is an error, unless it is at once rounded or compared with an exact number. So is a `numeric` logarithm or power of more than
36 digits. Self-service needs a lower bound on the argument of `EXP` too. Logarithms and powers are worked out to 144 bits, for 72. A result's layout has a unit
in place of a number of digits, which changes the protocol.
