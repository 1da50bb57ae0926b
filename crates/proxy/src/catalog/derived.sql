INSERT INTO pg_tables SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'r';
INSERT INTO pg_views SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'v';
INSERT INTO information_schema.tables SELECT 'trefoil', 'public', relname, iif(relkind = 'v', 'VIEW', 'BASE TABLE') FROM pg_class;
INSERT INTO information_schema.columns
SELECT 'trefoil', 'public', relname, attname, attnum, iif(attnotnull, 'NO', 'YES'), sql_name, typname, NULL
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid;

PRAGMA case_sensitive_like = ON;
PRAGMA query_only = ON;
