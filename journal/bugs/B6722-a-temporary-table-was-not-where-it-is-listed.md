# B6722 (open in part). A temporary table could not be named in the schema that lists it

- **Found by** a model that tested the fix of [U15](U15-unnoted-widths-and-temporary-tables-in-public.md).
- **How it showed.** The catalog lists a temporary table in `pg_temp_1`, and `SELECT n FROM pg_temp_1.a` was refused. So were `DROP TABLE` and `INSERT`.
- **Cause.** Only the catalog knew that schema.
- **Fix.** A query may name `pg_temp` or `pg_temp_1`. It finds only what is temporary there.
- **Still open.** A statement that changes a table refuses that schema, and says to write the name alone. Statements are parsed before the session's tables are known, and one that dropped the schema could change a lasting table. No fix was tried.
- **Tests.** `the_catalog_lists_a_temporary_table_in_a_schema_of_its_own` and `known_issue_a_temporary_table_is_not_dropped_under_its_schema`, in `trefoil/tests/postgres.rs`.
