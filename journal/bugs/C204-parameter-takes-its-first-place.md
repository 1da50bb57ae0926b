# C204. An untyped parameter was refused where its type is plain

**How it showed.** R and JDBC could not send `$1 BETWEEN day AND $2`, nor R `FLOOR(n / $1) * $1`. And `SELECT COALESCE(n, $1, 1.5), n / $1` divided
integers, where PostgreSQL has a `numeric`. A statement with a `varchar` parameter beside a `CHAR(n)` could not be described.

**Cause.** C100, C130 and C133 asked whether literals would come to the same in all places, by a list of forms, and never gave the parameter a type.

**Fix.** The proxy finds the place that PostgreSQL analyses first, asks the planner for its type, and casts the parameter to that everywhere
(`proxy/src/untyped.rs`). The list of forms is gone. A quoted factor of an interval is a float, as in PostgreSQL. A text that cannot be NULL is
described with a stand-in.

**Test.** `a_parameter_with_no_type_takes_that_of_its_first_place` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** One or more plans for each untyped parameter that is repeated. `$1 IS NULL OR n = $1`, which PostgreSQL refuses too, now needs a cast.
