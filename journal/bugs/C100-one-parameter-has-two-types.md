# C100. One parameter had two types

**How it showed.** With an untyped `$1` of 5, as R and psycopg's strings are sent, `SELECT cost * $1, $1 / 2` gave 2 for 2.5. `day <= $1 AND time <=
$1` counted other rows than PostgreSQL.

**Cause.** PostgreSQL gives a parameter the type of the first place that asks for one. Its literals each took the type of their own place.

**Fix.** Such a parameter is taken if its value can only be a text, if it is only compared and every type holds it exactly, if one cast follows it
everywhere, or if the planner gives it one type in all places (`proxy/src/untyped.rs`). Otherwise the statement is refused, with the remedies.

**Test.** `a_parameter_with_no_type_has_one_type_in_all_its_places` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** Some statements that happened to be right are refused too, such as `FLOOR(n / $1) * $1`. The
last test plans the statement once for each place.

C204 has since replaced this fix, and its refusals.
