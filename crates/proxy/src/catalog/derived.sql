-- A view may have the name of a later table.
INSERT OR IGNORE INTO pg_tables SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'r';
INSERT OR IGNORE INTO pg_views SELECT 'public', relname, 'trefoil' FROM pg_class WHERE relkind = 'v';
INSERT OR IGNORE INTO information_schema.tables SELECT 'trefoil', 'public', relname, iif(relkind = 'v', 'VIEW', 'BASE TABLE') FROM pg_class;
INSERT OR IGNORE INTO information_schema.columns
SELECT 'trefoil', 'public', relname, attname, attnum, iif(attnotnull, 'NO', 'YES'), sql_name, typname, NULL
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid;
UPDATE pg_attribute
SET attlen = CASE WHEN atttypid = 16 THEN 1 WHEN atttypid = 21 THEN 2 WHEN atttypid IN (23, 1082) THEN 4 ELSE 8 END
WHERE atttypid IN (16, 20, 21, 23, 701, 1082, 1114);
UPDATE pg_attribute SET attcollation = 100 WHERE atttypid IN (25, 1042, 1043);
UPDATE pg_class SET relam = 2 WHERE relkind = 'r';

PRAGMA case_sensitive_like = ON;
PRAGMA query_only = ON;
