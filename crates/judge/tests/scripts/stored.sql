-- Each of these tables is stored beside the timeline. Each SELECT is compared with PostgreSQL's answer.

-- A row for each patient.
CREATE TABLE firsts AS SELECT patient_id, MIN(admit_date) AS day, COUNT(*) AS visits, AVG(charge) AS mean, MAX(enc_type) AS kind,
    MAX(length_of_stay) AS longest, 7 AS seven, NULL::int AS nothing FROM encounters WHERE dx_group < 9 GROUP BY 1;
SELECT kind, COUNT(*), MIN(day), SUM(visits), MAX(mean), COUNT(longest), SUM(seven), COUNT(nothing) FROM firsts GROUP BY 1;
SELECT sex, (EXTRACT(YEAR FROM day)::int - birth_year) / 50, COUNT(*) FROM firsts JOIN patients USING (patient_id) GROUP BY 1, 2;
SELECT sex, COUNT(*), COUNT(day), SUM(COALESCE(visits, -1)) FROM patients LEFT JOIN firsts USING (patient_id) GROUP BY 1;
SELECT COUNT(*) FROM medications m WHERE patient_id NOT IN (SELECT patient_id FROM firsts WHERE visits > 2);
SELECT drug_id, COUNT(DISTINCT patient_id) FROM firsts JOIN medications USING (patient_id) WHERE start_date - day BETWEEN 0 AND 30 GROUP BY 1;
SELECT COUNT(*) FROM firsts a JOIN firsts b ON a.visits = b.visits + 1;

-- The same, where each is known to be in `patients`; and made from another stored table.
CREATE TABLE people AS SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS born FROM patients JOIN firsts USING (patient_id) GROUP BY 1;
SELECT sex, born / 50, COUNT(*) FROM people GROUP BY 1, 2;
SELECT COUNT(*), COUNT(sex) FROM firsts FULL JOIN people USING (patient_id);

-- Rows of a table that has a projection, and dated rows.
CREATE TABLE women AS SELECT patient_id, race, death_date FROM patients WHERE sex = 'F';
SELECT race, COUNT(*), COUNT(death_date) FROM women GROUP BY 1;
CREATE TABLE stays AS SELECT patient_id, admit_date, admit_date + length_of_stay AS until, dx_code,
    RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS place FROM encounters WHERE enc_type IN ('IP', 'ED');
SELECT place, COUNT(*), MAX(until), MIN(dx_code) FROM stays GROUP BY 1;
SELECT COUNT(*) FROM stays s WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s.patient_id AND m.start_date - s.admit_date BETWEEN 0 AND 30);
SELECT race, COUNT(*) FROM women JOIN stays USING (patient_id) WHERE place = 1 GROUP BY 1;

-- Several branches and several parts, and a table without the patient.
CREATE TABLE events (patient_id bigint, day date);
INSERT INTO events SELECT patient_id, admit_date FROM encounters UNION ALL SELECT patient_id, start_date FROM medications;
INSERT INTO events SELECT patient_id, day + 1 FROM firsts;
DELETE FROM events WHERE day < '2020-01-02';
SELECT COUNT(*), COUNT(DISTINCT patient_id), MIN(day) FROM events;
CREATE TABLE charges AS SELECT charge FROM encounters WHERE enc_type = 'IP';
SELECT SUM(charge) FROM charges;
