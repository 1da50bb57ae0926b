# C2. A parameter lost its type

**How it showed.** `SUM(n) / $1` with a `numeric` 100 gave 1 for 1.12, and `ORDER BY $1` sorted by a column.

**Cause.** A number was written into the text bare, and was then read as an `integer`.

**Fix.** Every parameter with a declared type is written as a cast to it. An `interval` in binary, which was read as text, is refused.

**Test.** `parameters_and_types_are_as_in_postgresql_across_a_change_of_the_schema` in `trefoil/tests/postgres.rs`, which runs the same statements
against PostgreSQL.

**Cost.** The text that is signed and audited has `CAST('5' AS int4)` where it had `(5)`.
