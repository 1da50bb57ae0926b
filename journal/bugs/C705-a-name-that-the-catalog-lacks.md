# C705. A column that the catalog lacks was taken from a subquery beside it

**How it showed.** `SELECT typlen FROM pg_type, (SELECT 77 AS typlen) y` gave 77, where PostgreSQL calls the name ambiguous. A natural join of the two kept every row, where PostgreSQL keeps none.

**Cause.** The proxy's catalogs have only the columns that clients read, and it did not know the names of the others.

**Fix.** They are listed (`proxy/src/catalog/absent.txt`), and a column of such a name beside that catalog is refused.

**Test.** `a_column_that_the_catalog_lacks_is_not_taken_from_a_subquery_beside_it` in `trefoil/tests/postgres.rs`, against PostgreSQL.
