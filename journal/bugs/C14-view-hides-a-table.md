# C14. A view hid a new table

**How it showed.** One text counted 3 in `trefoil query` and 1 in the shell. By reading, a view with `*` also changed its meaning when columns moved.

**Cause.** A view is spelled out as a CTE, and was checked only against the schema of its making.

**Fix.** A query that uses a view is checked against the schema that it will read. It is refused if the view's name is now a table's, or if the view
has `*` or `NATURAL` and its tables' columns have changed. Views of earlier releases have no record of those columns, and get only the first check.

**Test.** `parameters_and_types_are_as_in_postgresql_across_a_change_of_the_schema` in `trefoil/tests/postgres.rs`.
