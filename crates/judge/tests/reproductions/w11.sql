-- W11. `CHAR(n)` keeps its padding.
CREATE TABLE diagnoses (person INTEGER NOT NULL, code CHAR(5) NOT NULL);
CREATE INDEX ON diagnoses (person);
INSERT INTO diagnoses VALUES (1, 'E11'), (2, 'E11'), (3, 'E119');
SELECT COUNT(*) FROM diagnoses WHERE code = 'E11';
SELECT COUNT(*) FROM diagnoses WHERE code IN ('E11', 'E119');
SELECT MAX(LENGTH(code)) FROM diagnoses;
CREATE TABLE t (id BIGINT, code CHAR(5));
INSERT INTO t VALUES (1, 'E11  '), (2, 'E11');
SELECT COUNT(*) FILTER (WHERE code = 'E11'), COUNT(DISTINCT code) FROM t;
