# C133. Everyday uses of an untyped parameter were refused

**How it showed.** Since C100, R could not send `SELECT n / $1 ... GROUP BY n / $1 ORDER BY n / $1`, `time >= $1 AND time < $1::date + 1`, or
`n IN ($1, $2) OR id IN ($1, $2)` with an `integer` and a `bigint`.

**Cause.** The check knew twins only in two places, and took any two types for a difference.

**Fix.** Three twins are one set, a day is the same as a date and as a timestamp, and so is a number in integers of both widths.

**Test.** `a_parameter_with_no_type_may_be_repeated_in_everyday_ways` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** None. `FLOOR(n / $1) * $1` is still refused, with the remedies, since its places do ask for different types.

C204 has since replaced this fix, and its refusals.
