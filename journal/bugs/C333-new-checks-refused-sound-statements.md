# C333. The new checks of types and groups refused sound statements

**How it showed.** Since C303 and C304, in the catalog: `lower(c.table_name)` grouped by `lower(table_name)`; a column of `pg_attribute` grouped by its key; `pg_get_expr` of `ADBIN` or `"adbin"`;
and a `UNION` of a `"char"` with `'v'`, or of an `oid` with `0`. Since C302, outside UTC: a repeated parameter for a timestamp, in any query with a column called `age`.

**Cause.** Each check went by the spelling.

**Fix.** They go by the column, the constant or the call.

**Test.** `the_checks_of_types_and_groups_let_sound_statements_pass` in `trefoil/tests/postgres.rs`, against PostgreSQL.
