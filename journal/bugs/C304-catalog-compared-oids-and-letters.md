# C304. The catalog compared an `oid`, a letter and a name otherwise

**How it showed.** `attrelid > atttypmod` was true, where PostgreSQL takes -1 for the greatest `oid`. `relkind = 'regular'` was false, where it cuts the constant to a letter, as it
cuts a name to 63 bytes. `ORDER BY attname` sorted by a column called `"ATTNAME"`.

**Cause.** All integers were one type, and so were all texts. SQLite ignores the case of a quoted name.

**Fix.** Those types are told apart. What PostgreSQL would wrap round or cut is refused. For the case of names, see [C331](C331-catalog-ignored-the-case-of-a-name.md).

**Test.** `an_oid_a_letter_and_a_name_are_compared_as_in_postgresql` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** A constant of more than 63 bytes cannot be compared with any text of the catalog.
