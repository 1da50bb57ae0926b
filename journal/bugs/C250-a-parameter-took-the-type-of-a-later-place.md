# C250. An untyped parameter took the type of the wrong place

**How it showed.** With `$1` as 2, `SELECT n IN ($1, x), n / $1` had 3.5 for PostgreSQL's 3, if `x` was a `numeric` column. With
`n / $1 IN ((SELECT 1.5 * $1))`, `IN (VALUES ...)` or `POSITION`, it divided integers where PostgreSQL does not.

**Cause.** C204 knew a subquery only by `IN (SELECT`, and took `POSITION` from left to right. And it asked the planner for the type of a whole list, where
PostgreSQL compares a column by itself.

**Fix.** `VALUES` is a subquery, and a column called `range` in a window no longer begins its frame. The other forms are refused, if the parameter has several places.

**Test.** `a_parameter_whose_first_place_is_unclear_gets_no_other_type` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** There, such a parameter needs a declared type or a cast.
