INSERT INTO pg_tables SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'r';
INSERT INTO pg_views SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'v';
UPDATE pg_attribute SET attlen = (SELECT typlen FROM pg_type WHERE oid = atttypid);
CREATE TABLE pg_catalog.pg_stat_user_tables AS
SELECT oid AS relid, 'public' AS schemaname, relname, NULL AS n_live_tup FROM pg_class WHERE relkind = 'r';
CREATE TABLE information_schema.schemata AS
SELECT 'trefoil' AS catalog_name, nspname AS schema_name, 'trefoil' AS schema_owner FROM pg_namespace;
INSERT INTO information_schema.tables SELECT 'trefoil', 'public', relname, iif(relkind = 'v', 'VIEW', 'BASE TABLE') FROM pg_class;
INSERT INTO information_schema.columns
SELECT 'trefoil', 'public', relname, attname, attnum, iif(attnotnull, 'NO', 'YES'), sql_name, typname, NULL
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid;

PRAGMA case_sensitive_like = ON;
PRAGMA query_only = ON;
