-- As much of PostgreSQL's catalog as clients read to list tables and columns.
ATTACH ':memory:' AS pg_catalog;
ATTACH ':memory:' AS information_schema;

CREATE TABLE pg_catalog.pg_namespace (oid INTEGER, nspname TEXT, nspowner INTEGER DEFAULT 10, nspacl TEXT);
INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_catalog.pg_class (
    oid INTEGER, relname TEXT, relnamespace INTEGER DEFAULT 2200, relkind TEXT DEFAULT 'r',
    relowner INTEGER DEFAULT 10, relam INTEGER DEFAULT 0, relchecks INTEGER DEFAULT 0,
    reltablespace INTEGER DEFAULT 0, reloftype INTEGER DEFAULT 0, reltoastrelid INTEGER DEFAULT 0,
    relpersistence TEXT DEFAULT 'p', relreplident TEXT DEFAULT 'd', reloptions TEXT,
    relhasindex BOOLEAN DEFAULT 0, relhasrules BOOLEAN DEFAULT 0, relhastriggers BOOLEAN DEFAULT 0,
    relrowsecurity BOOLEAN DEFAULT 0, relforcerowsecurity BOOLEAN DEFAULT 0, relispartition BOOLEAN DEFAULT 0,
    relhassubclass BOOLEAN DEFAULT 0, reltype INTEGER DEFAULT 0, relacl TEXT, relpartbound TEXT,
    -- As for a table that was never analysed.
    relpages INTEGER DEFAULT 0, reltuples INTEGER DEFAULT -1
);

CREATE TABLE pg_catalog.pg_attribute (
    attrelid INTEGER, attnum INTEGER, attname TEXT, atttypid INTEGER, atttypmod INTEGER, attnotnull BOOLEAN,
    attlen INTEGER DEFAULT -1, attcollation INTEGER DEFAULT 0, attidentity TEXT DEFAULT '',
    attgenerated TEXT DEFAULT '', attisdropped BOOLEAN DEFAULT 0, atthasdef BOOLEAN DEFAULT 0,
    attndims INTEGER DEFAULT 0, attstorage TEXT DEFAULT 'p', attcompression TEXT DEFAULT '',
    attstattarget INTEGER DEFAULT -1, attacl TEXT
);

CREATE TABLE pg_catalog.pg_type (
    oid INTEGER, typname TEXT, sql_name TEXT, typnamespace INTEGER DEFAULT 11, typtype TEXT DEFAULT 'b',
    typcollation INTEGER DEFAULT 0, typbasetype INTEGER DEFAULT 0, typtypmod INTEGER DEFAULT -1,
    typarray INTEGER DEFAULT 0, typelem INTEGER DEFAULT 0, typdelim TEXT DEFAULT ',', typdefault TEXT,
    typnotnull BOOLEAN DEFAULT 0, typrelid INTEGER DEFAULT 0, typlen INTEGER DEFAULT -1, typinput TEXT,
    typreceive TEXT, typsend TEXT
);
INSERT INTO pg_type (oid, typarray, typname, sql_name, typlen, typreceive) VALUES
    (16, 1000, 'bool', 'boolean', 1, 'boolrecv'), (20, 1016, 'int8', 'bigint', 8, 'int8recv'),
    (21, 1005, 'int2', 'smallint', 2, 'int2recv'), (23, 1007, 'int4', 'integer', 4, 'int4recv'),
    (25, 1009, 'text', 'text', -1, 'textrecv'), (26, 1028, 'oid', 'oid', 4, 'oidrecv'),
    (700, 1021, 'float4', 'real', 4, 'float4recv'), (701, 1022, 'float8', 'double precision', 8, 'float8recv'),
    (1043, 1015, 'varchar', 'character varying', -1, 'varcharrecv'), (1082, 1182, 'date', 'date', 4, 'date_recv'),
    (1114, 1115, 'timestamp', 'timestamp without time zone', 8, 'timestamp_recv'),
    (1186, 1187, 'interval', 'interval', 16, 'interval_recv'), (1700, 1231, 'numeric', 'numeric', -1, 'numeric_recv');
INSERT INTO pg_type (oid, typelem, typname, sql_name, typreceive)
SELECT typarray, oid, '_' || typname, sql_name || '[]', 'array_recv' FROM pg_type;
UPDATE pg_type SET typinput = replace(typreceive, 'recv', 'in'), typsend = replace(typreceive, 'recv', 'send');

CREATE TABLE pg_catalog.pg_database AS
SELECT 1 AS oid, 'trefoil' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    NULL AS daticulocale, 'c' AS datlocprovider, NULL AS datacl, 0 AS datistemplate, 1 AS datallowconn;
CREATE TABLE pg_catalog.pg_roles (
    oid INTEGER, rolname TEXT, rolsuper BOOLEAN, rolinherit BOOLEAN, rolcreaterole BOOLEAN, rolcreatedb BOOLEAN,
    rolcanlogin BOOLEAN, rolreplication BOOLEAN, rolbypassrls BOOLEAN, rolconnlimit INTEGER, rolvaliduntil TEXT
);
INSERT INTO pg_roles VALUES (10, 'trefoil', 0, 1, 0, 0, 1, 0, 0, -1, NULL);
CREATE TABLE pg_catalog.pg_settings (name TEXT, setting TEXT, unit TEXT);
-- The reserved words that are PostgreSQL's own, and not the standard's.
CREATE TABLE pg_catalog.pg_get_keywords (word TEXT, catcode TEXT DEFAULT 'R');
INSERT INTO pg_get_keywords (word) VALUES
    ('analyse'), ('analyze'), ('concurrently'), ('do'), ('freeze'), ('ilike'), ('isnull'), ('limit'), ('notnull'),
    ('offset'), ('returning'), ('variadic'), ('verbose');

-- Clients join these, and find nothing.
CREATE TABLE pg_catalog.pg_am (oid INTEGER, amname TEXT);
CREATE TABLE pg_catalog.pg_attrdef (adrelid INTEGER, adnum INTEGER, adbin TEXT);
CREATE TABLE pg_catalog.pg_collation (oid INTEGER, collname TEXT, collnamespace INTEGER);
CREATE TABLE pg_catalog.pg_constraint (
    oid INTEGER, conname TEXT, contype TEXT, conrelid INTEGER, confrelid INTEGER, contypid INTEGER
);
CREATE TABLE pg_catalog.pg_enum (enumtypid INTEGER, enumlabel TEXT, enumsortorder INTEGER);
CREATE TABLE pg_catalog.pg_index (indexrelid INTEGER, indrelid INTEGER);
CREATE TABLE pg_catalog.pg_inherits (inhrelid INTEGER, inhparent INTEGER, inhseqno INTEGER);
CREATE TABLE pg_catalog.pg_sequence (
    seqrelid INTEGER, seqstart INTEGER, seqincrement INTEGER, seqmin INTEGER, seqmax INTEGER, seqcache INTEGER,
    seqcycle BOOLEAN
);
CREATE TABLE pg_catalog.pg_range (rngtypid INTEGER, rngsubtype INTEGER, rngmultitypid INTEGER);
CREATE TABLE pg_catalog.pg_matviews (schemaname TEXT, matviewname TEXT, matviewowner TEXT);
CREATE TABLE information_schema.table_constraints (
    constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
    table_name TEXT, constraint_type TEXT
);
CREATE TABLE information_schema.key_column_usage (
    constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
    table_name TEXT, column_name TEXT, ordinal_position INTEGER
);
CREATE TABLE pg_catalog.pg_tablespace (oid INTEGER, spcname TEXT);
CREATE TABLE pg_catalog.pg_description (objoid INTEGER, classoid INTEGER, objsubid INTEGER, description TEXT);

CREATE TABLE pg_catalog.pg_tables (schemaname TEXT, tablename TEXT, tableowner TEXT);
CREATE TABLE pg_catalog.pg_views (schemaname TEXT, viewname TEXT, viewowner TEXT);
CREATE TABLE information_schema.tables (table_catalog TEXT, table_schema TEXT, table_name TEXT, table_type TEXT);
CREATE TABLE information_schema.columns (
    table_catalog TEXT, table_schema TEXT, table_name TEXT, column_name TEXT, ordinal_position INTEGER,
    is_nullable TEXT, data_type TEXT, udt_name TEXT, column_default TEXT
);
