# C703. The catalog had zeros where PostgreSQL has fixed numbers

**How it showed.** `attcollation` and `typcollation` of a text were 0, not 100. So were `relam` of a table and every `typarray`, which psycopg's `TypeInfo` reads.

**Cause.** They had been given a default only so that clients' joins would run.

**Fix.** They have PostgreSQL's values, and the collation `default` and the method `heap` are listed. SQLAlchemy then asks for `default_table_access_method`, which is `heap`.

**Test.** `the_catalog_has_postgresqls_collations_and_array_types` in `trefoil/tests/postgres.rs`, against PostgreSQL.
