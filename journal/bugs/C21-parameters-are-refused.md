# C21. Ordinary parameters were refused

**How it showed.** `FETCH FIRST $1 ROWS` was a syntax error, and psycopg's `1e-05` was "not a valid integer". A statement with `NTILE($1)` or
`PERCENTILE_DISC($1)` could not be described.

**Cause.** The first two came with the fix of C2: the parser takes no cast after `FETCH`, and no exponent in quotes. A description put NULL in every
parameter's place.

**Fix.** A count after `FETCH` has no cast, and a number with an exponent has no quotes within its cast. A description that fails with NULL is tried
with 1. Each answer is still compared with the description.

**Test.** `a_parameter_may_have_an_exponent_or_follow_fetch` and `a_parameter_that_cannot_be_null_is_described` in `trefoil/tests/postgres.rs`.
