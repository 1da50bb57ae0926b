-- Each SELECT is compared with PostgreSQL's answer.
CREATE TEMP TABLE codes (set_id int NOT NULL, code bigint NOT NULL, PRIMARY KEY (set_id, code));
SELECT COUNT(*) FROM codes;
INSERT INTO codes (set_id, code) SELECT 0 AS set_id, c.code FROM (VALUES (3), (2)) AS c (code) UNION ALL SELECT 1, 6;
INSERT INTO codes VALUES (2, 8), (2, 9 -- a comment; with a semicolon
);
ANALYZE codes;
SELECT set_id, COUNT(*) FROM encounters e JOIN codes ON e.dx_group = codes.code GROUP BY 1;

-- Values are cast to the columns' types, and defaults fill the rest.
CREATE SCHEMA results;
CREATE TABLE results.cohort (id int, subject bigint, day date, cost numeric(9, 1) DEFAULT 2.25, note varchar(20));
INSERT INTO results.cohort (subject, id, day, cost) SELECT patient_id, 1, admit_date + INTERVAL '36 hours', charge FROM encounters;
INSERT INTO results.cohort SELECT 2, patient_id, MIN(start_date) FROM medications GROUP BY 2;
INSERT INTO results.cohort VALUES (3, 1, '2020-01-01', DEFAULT, 'it''s ''''so'), (3.5, NULL, DATE '2021-01-01', 1, NULL);
SELECT * FROM results.cohort;
SELECT cohort.id, COUNT(*), SUM(results.cohort.cost) FROM results.cohort WHERE id IN (1, 3) GROUP BY 1;
SELECT COUNT(*), COUNT(c.id) FROM patients p LEFT JOIN results.cohort c ON c.subject = p.patient_id AND c.id = 2;
SELECT COUNT(*) FROM results.cohort c LEFT JOIN patients p ON c.subject = p.patient_id AND c.id = 2;
SELECT COUNT(*) FROM results.cohort WHERE id = 2 OR subject = 1;

-- A table keeps the rows that it was made from.
SELECT subject, COUNT(*) AS n INTO TEMP counts FROM results.cohort GROUP BY 1;
DELETE FROM results.cohort WHERE id = 2;
DELETE FROM results.cohort c WHERE id = 1 AND c.cost > 100;
DELETE FROM results.cohort WHERE subject IN (SELECT subject FROM results.cohort WHERE id = 3) AND day > '2020-01-20';
SELECT * FROM counts;
SELECT * FROM results.cohort;
UPDATE results.cohort SET id = id + 10, note = 'moved' WHERE id = 1;
SELECT id, note, COUNT(*) FROM results.cohort WHERE id = 11 GROUP BY 1, 2;
WITH few AS (SELECT * FROM counts WHERE n < 3) INSERT INTO counts SELECT subject, n + 100 FROM few;
INSERT INTO counts (SELECT * FROM counts);
SELECT * FROM counts;

-- Names: a CTE hides a table, and a temporary table hides one of the network's.
WITH counts AS (SELECT n + 1 AS n FROM counts) SELECT MAX(n) FROM counts;
CREATE TEMP TABLE patients (who, "Born é") AS WITH p AS (SELECT * FROM patients) SELECT patient_id, birth_year FROM p WHERE sex = 'F';
SELECT "Born é", COUNT(who) FROM patients GROUP BY 1;
CREATE TABLE IF NOT EXISTS results.cohort (other int);
CREATE TABLE nothing AS SELECT * FROM counts WITH NO DATA;
SELECT COUNT(*), SUM(n) FROM nothing;
TRUNCATE TABLE counts, codes;
SELECT COUNT(*) FROM counts;
DROP TABLE IF EXISTS counts, never_made, patients;
SELECT COUNT(*) FROM patients;
