-- As much of PostgreSQL's catalog as clients read to list tables and columns.
ATTACH ':memory:' AS pg_catalog;
ATTACH ':memory:' AS information_schema;

CREATE TABLE pg_catalog.pg_namespace (oid INTEGER, nspname TEXT, nspowner INTEGER DEFAULT 10);
INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_catalog.pg_class (
    oid INTEGER, relname TEXT, relnamespace INTEGER DEFAULT 2200, relkind TEXT DEFAULT 'r',
    relowner INTEGER DEFAULT 10, relam INTEGER DEFAULT 0, relchecks INTEGER DEFAULT 0,
    reltablespace INTEGER DEFAULT 0, reloftype INTEGER DEFAULT 0, reltoastrelid INTEGER DEFAULT 0,
    relpersistence TEXT DEFAULT 'p', relreplident TEXT DEFAULT 'd', reloptions TEXT,
    relhasindex BOOLEAN DEFAULT 0, relhasrules BOOLEAN DEFAULT 0, relhastriggers BOOLEAN DEFAULT 0,
    relrowsecurity BOOLEAN DEFAULT 0, relforcerowsecurity BOOLEAN DEFAULT 0, relispartition BOOLEAN DEFAULT 0
);

CREATE TABLE pg_catalog.pg_attribute (
    attrelid INTEGER, attnum INTEGER, attname TEXT, atttypid INTEGER, atttypmod INTEGER, attnotnull BOOLEAN,
    attlen INTEGER DEFAULT -1, attcollation INTEGER DEFAULT 0, attidentity TEXT DEFAULT '',
    attgenerated TEXT DEFAULT '', attisdropped BOOLEAN DEFAULT 0, atthasdef BOOLEAN DEFAULT 0
);

CREATE TABLE pg_catalog.pg_type (
    oid INTEGER, typname TEXT, sql_name TEXT, typnamespace INTEGER DEFAULT 11, typtype TEXT DEFAULT 'b',
    typcollation INTEGER DEFAULT 0, typbasetype INTEGER DEFAULT 0, typtypmod INTEGER DEFAULT -1,
    typarray INTEGER DEFAULT 0, typelem INTEGER DEFAULT 0, typdelim TEXT DEFAULT ',', typdefault TEXT,
    typnotnull BOOLEAN DEFAULT 0
);
INSERT INTO pg_type (oid, typname, sql_name) VALUES
    (16, 'bool', 'boolean'), (20, 'int8', 'bigint'), (21, 'int2', 'smallint'), (23, 'int4', 'integer'),
    (25, 'text', 'text'), (701, 'float8', 'double precision'), (1043, 'varchar', 'character varying'),
    (1042, 'bpchar', 'character'), (1082, 'date', 'date'), (1114, 'timestamp', 'timestamp without time zone'), (1700, 'numeric', 'numeric');

-- Clients join these, and find nothing.
CREATE TABLE pg_catalog.pg_am (oid INTEGER, amname TEXT);
CREATE TABLE pg_catalog.pg_attrdef (adrelid INTEGER, adnum INTEGER, adbin TEXT);
CREATE TABLE pg_catalog.pg_collation (oid INTEGER, collname TEXT, collnamespace INTEGER);
CREATE TABLE pg_catalog.pg_constraint (
    oid INTEGER, conname TEXT, contype TEXT, conrelid INTEGER, confrelid INTEGER, contypid INTEGER
);
CREATE TABLE pg_catalog.pg_enum (enumtypid INTEGER, enumlabel TEXT, enumsortorder INTEGER);
CREATE TABLE pg_catalog.pg_inherits (inhrelid INTEGER, inhparent INTEGER, inhseqno INTEGER);
CREATE TABLE pg_catalog.pg_sequence (
    seqrelid INTEGER, seqstart INTEGER, seqincrement INTEGER, seqmin INTEGER, seqmax INTEGER, seqcache INTEGER,
    seqcycle BOOLEAN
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
