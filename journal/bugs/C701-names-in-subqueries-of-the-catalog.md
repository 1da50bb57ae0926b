# C701. Names in a subquery of the catalog still had SQLite's scope

**How it showed.** `SELECT (SELECT typlen FROM pg_type WHERE oid = 20) FROM (SELECT 77 AS typlen) y` gave 77, not 8, and with `rowid` the number of a row.
Inside a subquery or an aggregate, an alias still hid an outer column, `ON` read a table outside its join, and an ungrouped column got any of its values. `ORDER BY name COLLATE "C"` sorted by an alias of that name.

**Cause.** [C582](C582-names-in-the-catalog-had-sqlites-scope.md) looked neither into subqueries and aggregates, nor at the columns of a subquery in `FROM`. And a catalog here lacks some of PostgreSQL's columns.

**Fix.** Each name is looked up in the tables of its own query (`proxy/src/catalog/scopes.rs`). One that is not found there, and may be an alias, is refused. So is one that the nearest table of its name lacks.
The checks of joins and groups follow names into subqueries. `COLLATE` of an alias is refused.

**Test.** `a_name_in_a_subquery_of_the_catalog_has_postgresqls_scope` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** A subquery must name the table of an outer column, if that column's name is an alias in a subquery. `ORDER BY (alias)` must lose its parentheses. Joins of three subqueries, which C582 had refused, are answered again.
