# C20. A parameter took its type's name, and so changed an order

**How it showed.** In a table with a column `date`, `SELECT $1, id FROM t ORDER BY date` was not sorted if `$1` was a date.

**Cause.** The fix of C2 writes a parameter as a cast. A cast names its column after the type, and `ORDER BY` prefers that name to the table's.

**Fix.** A parameter that is a whole column is named `?column?`, as in PostgreSQL.

**Test.** `a_parameter_does_not_take_the_name_of_its_type` in `trefoil/tests/postgres.rs`.
