# C106. A parameter still took its type's name

**How it showed.** `SELECT x.limit, $1, id ... ORDER BY date` was not sorted.

**Cause.** The fix of C20 took `limit` for the end of the list.

**Fix.** A word after a period is a name.

**Test.** `a_parameter_does_not_take_the_name_of_its_type` in `trefoil/tests/postgres.rs`, against PostgreSQL.
