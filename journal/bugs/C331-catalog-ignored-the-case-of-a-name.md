# C331. The catalog ignored the case of a name

**How it showed.** `SELECT relkind AS "OID", COUNT(*) FROM pg_class GROUP BY "OID"` was grouped by `oid`. `AS Name` gave a column `Name`, which is `name` in PostgreSQL.
And since C304, the everyday `table_name AS "TABLE_NAME"` was refused.

**Cause.** SQLite ignores the case of a name, in quotes too. C304 refused some names that differ only in their case, and missed others.

**Fix.** Before a query is parsed, a name without quotes is folded, and each capital in one with quotes becomes a mark and its small letter (`proxy/src/catalog/translate.rs`). The refusal is gone.

**Test.** `the_catalog_tells_names_apart_by_their_case` in `trefoil/tests/postgres.rs`, against PostgreSQL.
