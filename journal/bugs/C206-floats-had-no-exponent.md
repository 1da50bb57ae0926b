# C206. The proxy wrote floats otherwise than PostgreSQL

**How it showed.** `psql` and JDBC's `getString` had `0.00001` for `1e-05`. `SET extra_float_digits = 0` was ignored.

**Cause.** A float was written as a `numeric` is.

**Fix.** The proxy writes the exponent where PostgreSQL does, and refuses to round floats.

**Test.** `a_float_is_written_as_postgresql_writes_it` in `trefoil/tests/postgres.rs`, against PostgreSQL.
