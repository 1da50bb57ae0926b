-- What only a query with no rows may name. It is never read.
CREATE TABLE pg_catalog.pg_extension (
    oid OID, extname TEXT, extowner OID, extnamespace OID, extrelocatable BOOLEAN, extversion TEXT, extconfig OIDS,
    extcondition TEXTS
);
CREATE TABLE pg_catalog.pg_index (
    indexrelid OID, indrelid OID, indnatts INTEGER, indnkeyatts INTEGER, indisunique BOOLEAN,
    indnullsnotdistinct BOOLEAN, indisprimary BOOLEAN, indisexclusion BOOLEAN, indimmediate BOOLEAN,
    indisclustered BOOLEAN, indisvalid BOOLEAN, indcheckxmin BOOLEAN, indisready BOOLEAN, indislive BOOLEAN,
    indisreplident BOOLEAN, indkey INTEGERS, indcollation OIDS, indclass OIDS, indoption INTEGERS, indexprs TREE,
    indpred TREE,
    PRIMARY KEY (indexrelid)
) WITHOUT ROWID;
CREATE TABLE pg_catalog.pg_language (
    oid OID, lanname TEXT, lanowner OID, lanispl BOOLEAN, lanpltrusted BOOLEAN, lanplcallfoid OID, laninline OID,
    lanvalidator OID, lanacl ACLS
);
CREATE TABLE pg_catalog.pg_opclass (
    oid OID, opcmethod OID, opcname TEXT, opcnamespace OID, opcowner OID, opcfamily OID, opcintype OID,
    opcdefault BOOLEAN, opckeytype OID
);
CREATE TABLE pg_catalog.pg_policy (
    oid OID, polname TEXT, polrelid OID, polcmd CHAR, polpermissive BOOLEAN, polroles OIDS, polqual TREE,
    polwithcheck TREE
);
CREATE TABLE pg_catalog.pg_proc (
    oid OID, proname TEXT, pronamespace OID, proowner OID, prolang OID, procost BLOB, prorows BLOB, provariadic OID,
    prosupport BLOB, prokind CHAR, prosecdef BOOLEAN, proleakproof BOOLEAN, proisstrict BOOLEAN, proretset BOOLEAN,
    provolatile CHAR, proparallel CHAR, pronargs INTEGER, pronargdefaults INTEGER, prorettype OID, proargtypes OIDS,
    proallargtypes OIDS, proargmodes CHARS, proargnames TEXTS, proargdefaults TREE, protrftypes OIDS, prosrc TEXT,
    probin TEXT, prosqlbody TREE, proconfig TEXTS, proacl ACLS
);
CREATE TABLE pg_catalog.pg_publication (
    oid OID, pubname TEXT, pubowner OID, puballtables BOOLEAN, pubinsert BOOLEAN, pubupdate BOOLEAN,
    pubdelete BOOLEAN, pubtruncate BOOLEAN, pubviaroot BOOLEAN
);
CREATE TABLE pg_catalog.pg_publication_namespace (oid OID, pnpubid OID, pnnspid OID);
CREATE TABLE pg_catalog.pg_publication_rel (oid OID, prpubid OID, prrelid OID, prqual TREE, prattrs INTEGERS);
CREATE TABLE pg_catalog.pg_statistic_ext (
    oid OID, stxrelid OID, stxname TEXT, stxnamespace OID, stxowner OID, stxstattarget INTEGER, stxkeys INTEGERS,
    stxkind CHARS, stxexprs TREE
);
CREATE TABLE pg_catalog.pg_trigger (
    oid OID, tgrelid OID, tgparentid OID, tgname TEXT, tgfoid OID, tgtype INTEGER, tgenabled CHAR,
    tgisinternal BOOLEAN, tgconstrrelid OID, tgconstrindid OID, tgconstraint OID, tgdeferrable BOOLEAN,
    tginitdeferred BOOLEAN, tgnargs INTEGER, tgattr INTEGERS, tgargs BLOB, tgqual TREE, tgoldtable TEXT,
    tgnewtable TEXT
);
CREATE TABLE pg_catalog.pg_roles (oid OID, rolname TEXT);

ALTER TABLE pg_class ADD relpages INTEGER;
ALTER TABLE pg_class ADD reltuples BLOB;
ALTER TABLE pg_class ADD relpartbound TREE;
ALTER TABLE pg_type ADD typrelid OID;
