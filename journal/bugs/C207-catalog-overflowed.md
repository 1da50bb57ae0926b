# C207. Queries of the catalog still differed from PostgreSQL

**How it showed.** Integers did not overflow, and `(-1)::oid` stayed negative. `false = attnum BETWEEN 2 AND 3` was grouped from the left.
`pg_table_is_visible(NULL)` was true, `format_type` made names up, and a period did not match a line feed. A view called `columns` was read as
`information_schema.columns`.

**Cause.** C132 had one type for all integers, and left the rest to SQLite.

**Fix.** Each cast and each result is checked against its width, which is taken to be the narrowest where it is not known. A chain of comparisons, an
unknown object, and a table of the network beside the catalog are refused.

**Test.** `a_query_of_the_catalog_overflows_and_fails_where_postgresql_does` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** A sum beyond 32,767 of two columns of a subquery needs a cast.
