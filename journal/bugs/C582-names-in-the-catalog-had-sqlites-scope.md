# C582. Names in a query of the catalog had SQLite's scope

**How it showed.** A column of `pg_attribute` that was grouped by the key of `pg_class` got any of its values. In a subquery's `WHERE`, an alias hid the outer query's column of that name.
And `ON` could read a table outside its join.

**Cause.** C303 and C333 took any `oid` for the key of every table. SQLite lets each clause see all aliases and tables.

**Fix.** A column follows only from the key of its own table. An alias in a condition or inside a sort key is refused, as is a table outside the join (`proxy/src/catalog/clauses.rs`).

**Test.** `a_name_in_a_query_of_the_catalog_has_postgresqls_scope` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** `*` is refused in any grouped query of the catalog.
