-- As much of PostgreSQL's catalog as clients read to list tables and columns.
-- A table with no `oid` has no ROWID either, since SQLite would take the one for the other.
ATTACH ':memory:' AS pg_catalog;
ATTACH ':memory:' AS information_schema;

CREATE TABLE pg_catalog.pg_namespace (oid OID, nspname TEXT, nspowner OID DEFAULT 10);
INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_catalog.pg_class (
    oid OID, relname TEXT, relnamespace OID DEFAULT 2200, relkind CHAR DEFAULT 'r',
    relowner OID DEFAULT 10, relam OID DEFAULT 0, relchecks INTEGER DEFAULT 0,
    reltablespace OID DEFAULT 0, reloftype OID DEFAULT 0, reltoastrelid OID DEFAULT 0,
    relpersistence CHAR DEFAULT 'p', relreplident CHAR DEFAULT 'd', reloptions TEXT,
    relhasindex BOOLEAN DEFAULT 0, relhasrules BOOLEAN DEFAULT 0, relhastriggers BOOLEAN DEFAULT 0,
    relrowsecurity BOOLEAN DEFAULT 0, relforcerowsecurity BOOLEAN DEFAULT 0, relispartition BOOLEAN DEFAULT 0
);

CREATE TABLE pg_catalog.pg_attribute (
    attrelid OID, attnum INTEGER, attname TEXT, atttypid OID, atttypmod INTEGER, attnotnull BOOLEAN,
    attlen INTEGER DEFAULT -1, attcollation OID DEFAULT 0, attidentity CHAR DEFAULT '',
    attgenerated CHAR DEFAULT '', attisdropped BOOLEAN DEFAULT 0, atthasdef BOOLEAN DEFAULT 0,
    PRIMARY KEY (attrelid, attnum)
) WITHOUT ROWID;

CREATE TABLE pg_catalog.pg_type (
    oid OID, typname TEXT, sql_name TEXT, typnamespace OID DEFAULT 11, typtype CHAR DEFAULT 'b',
    typcollation OID DEFAULT 0, typbasetype OID DEFAULT 0, typtypmod INTEGER DEFAULT -1,
    typarray OID DEFAULT 0, typelem OID DEFAULT 0, typdelim CHAR DEFAULT ',', typdefault TEXT,
    typnotnull BOOLEAN DEFAULT 0
);
INSERT INTO pg_type (oid, typname, sql_name, typarray) VALUES
    (16, 'bool', 'boolean', 1000), (20, 'int8', 'bigint', 1016), (21, 'int2', 'smallint', 1005),
    (23, 'int4', 'integer', 1007), (25, 'text', 'text', 1009), (701, 'float8', 'double precision', 1022),
    (1043, 'varchar', 'character varying', 1015), (1042, 'bpchar', 'character', 1014), (1082, 'date', 'date', 1182),
    (1114, 'timestamp', 'timestamp without time zone', 1115), (1700, 'numeric', 'numeric', 1231);
UPDATE pg_type SET typcollation = 100 WHERE oid IN (25, 1042, 1043);

CREATE TABLE pg_catalog.pg_am (oid OID, amname TEXT);
INSERT INTO pg_am VALUES (2, 'heap');
CREATE TABLE pg_catalog.pg_collation (oid OID, collname TEXT, collnamespace OID);
INSERT INTO pg_collation VALUES (100, 'default', 11);

-- Clients join these, and find nothing.
CREATE TABLE pg_catalog.pg_attrdef (
    oid OID, adrelid OID, adnum INTEGER, adbin TREE,
    PRIMARY KEY (adrelid, adnum)
) WITHOUT ROWID;
CREATE TABLE pg_catalog.pg_constraint (
    oid OID, conname TEXT, connamespace OID, contype CHAR, condeferrable BOOLEAN, condeferred BOOLEAN,
    convalidated BOOLEAN, conrelid OID, contypid OID, conindid OID, conparentid OID, confrelid OID,
    confupdtype CHAR, confdeltype CHAR, confmatchtype CHAR, conislocal BOOLEAN, coninhcount INTEGER,
    connoinherit BOOLEAN, conkey INTEGERS, confkey INTEGERS, conpfeqop OIDS, conppeqop OIDS, conffeqop OIDS,
    confdelsetcols INTEGERS, conexclop OIDS, conbin TREE
);
CREATE TABLE pg_catalog.pg_enum (oid OID, enumtypid OID, enumsortorder INTEGER, enumlabel TEXT);
CREATE TABLE pg_catalog.pg_inherits (
    inhrelid OID, inhparent OID, inhseqno INTEGER, inhdetachpending BOOLEAN,
    PRIMARY KEY (inhrelid, inhseqno)
) WITHOUT ROWID;
CREATE TABLE pg_catalog.pg_sequence (
    seqrelid OID, seqstart INTEGER, seqincrement INTEGER, seqmin INTEGER, seqmax INTEGER, seqcache INTEGER,
    seqcycle BOOLEAN,
    PRIMARY KEY (seqrelid)
) WITHOUT ROWID;
CREATE TABLE pg_catalog.pg_tablespace (oid OID, spcname TEXT);
CREATE TABLE pg_catalog.pg_description (
    objoid OID, classoid OID, objsubid INTEGER, description TEXT,
    PRIMARY KEY (objoid, classoid, objsubid)
) WITHOUT ROWID;

CREATE TABLE pg_catalog.pg_tables (
    schemaname TEXT, tablename TEXT, tableowner TEXT,
    PRIMARY KEY (tablename)
) WITHOUT ROWID;
CREATE TABLE pg_catalog.pg_views (
    schemaname TEXT, viewname TEXT, viewowner TEXT,
    PRIMARY KEY (viewname)
) WITHOUT ROWID;
CREATE TABLE information_schema.tables (
    table_catalog TEXT, table_schema TEXT, table_name TEXT, table_type TEXT,
    PRIMARY KEY (table_name, table_type)
) WITHOUT ROWID;
CREATE TABLE information_schema.columns (
    table_catalog TEXT, table_schema TEXT, table_name TEXT, column_name TEXT, ordinal_position INTEGER,
    is_nullable TEXT, data_type TEXT, udt_name TEXT, column_default TEXT,
    PRIMARY KEY (table_name, ordinal_position, column_name)
) WITHOUT ROWID;
