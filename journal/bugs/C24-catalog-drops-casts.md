# C24. Queries of the catalog compared numbers with texts

**How it showed.** `WHERE attrelid = 't'::regclass` and `WHERE attnotnull = $1` found no column, and `attnum + 0 < $1` found all.

**Cause.** Casts are dropped for SQLite, so the constant stayed a text. Since the fix of C2, every typed parameter is such a cast.

**Fix.** A constant that is cast to a number, a boolean or `regclass`, or compared with a boolean column, becomes that value.

**Test.** `a_constant_keeps_its_type_in_a_query_of_the_catalog` in `trefoil/tests/postgres.rs`.
