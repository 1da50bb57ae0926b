SELECT hospital_id, COUNT(*), MAX(length_of_stay), SUM(charge) FROM encounters WHERE enc_type = 'IP' GROUP BY 1;
SELECT enc_type, COUNT(*), COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type IN ('IP', 'ED') GROUP BY 1;
SELECT enc_type, COUNT(*) FROM encounters WHERE enc_type <> 'IP' GROUP BY 1;
SELECT hospital_id, COUNT(*) FROM encounters WHERE enc_type = 'IP' OR dx_group = 2 GROUP BY 1;
SELECT hospital_id, COUNT(*) FILTER (WHERE enc_type = 'IP'), COUNT(*) FROM encounters GROUP BY 1;
SELECT dx_code, COUNT(*), MIN(provider_id) FROM encounters WHERE enc_type = 'IP' GROUP BY 1;
SELECT length_of_stay, COUNT(*) FROM encounters WHERE length_of_stay >= 2 GROUP BY 1;
SELECT length_of_stay, COUNT(*) FROM encounters WHERE length_of_stay >= 1 GROUP BY 1;
SELECT length_of_stay, COUNT(*) FROM encounters WHERE length_of_stay >= 2 OR length_of_stay IS NULL GROUP BY 1;
SELECT length_of_stay, COUNT(*) FROM encounters WHERE length_of_stay > 2 AND length_of_stay < 9 GROUP BY 1;
SELECT hospital_id, COUNT(*) FROM encounters WHERE dx_code LIKE 'E04%' GROUP BY 1;
SELECT hospital_id, COUNT(*) FROM encounters WHERE dx_code LIKE 'E%' GROUP BY 1;
SELECT drug_id, SUM(days_supply) FROM medications WHERE drug_id IN (7, 14) GROUP BY 1;
SELECT drug_id, SUM(days_supply) FROM medications WHERE drug_id IN (7, 21) GROUP BY 1;
SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(*) AS n FROM encounters WHERE enc_type = 'IP' GROUP BY 1) t GROUP BY 1;
SELECT most, COUNT(*) FROM (SELECT patient_id, MAX(length_of_stay) AS most FROM encounters WHERE enc_type = 'IP' GROUP BY 1) t GROUP BY 1;
SELECT a.hospital_id, COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.admit_date - a.admit_date BETWEEN 1 AND 30) GROUP BY 1;
SELECT a.enc_type, COUNT(*) FROM encounters a WHERE EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type = 'IP' AND b.admit_date - a.admit_date BETWEEN 1 AND 30) GROUP BY 1;
SELECT a.enc_type, COUNT(*) FROM encounters a WHERE NOT EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND a.enc_type = 'IP' AND b.admit_date > a.admit_date) GROUP BY 1;
SELECT a.hospital_id, COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND NOT EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type = 'IP'
    AND b.admit_date - (a.admit_date + a.length_of_stay) BETWEEN 1 AND 30) GROUP BY 1;
SELECT a.hospital_id, COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type <> 'IP'
    AND b.admit_date - (a.admit_date + a.length_of_stay) BETWEEN 1 AND 30) GROUP BY 1;
SELECT hospital_id, COUNT(*) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id, enc_type) AS n
    FROM encounters) t WHERE n = 1 AND enc_type = 'IP' GROUP BY 1;
SELECT COUNT(*), SUM(admit_date - DATE '2000-01-01') FROM (SELECT *, RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS n
    FROM encounters) t WHERE n <= 2 AND enc_type = 'IP';
SELECT COUNT(*), SUM(admit_date - previous) FROM (SELECT *, LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS previous
    FROM encounters WHERE enc_type = 'IP') t;
WITH numbered AS (SELECT *, COUNT(*) FILTER (WHERE enc_type = 'AV') OVER (PARTITION BY patient_id ORDER BY admit_date) AS episode FROM encounters)
SELECT n, COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY patient_id, episode) AS n FROM numbered WHERE enc_type = 'IP') t GROUP BY 1;
WITH stays AS (SELECT * FROM encounters WHERE enc_type = 'IP')
SELECT a.hospital_id, COUNT(*) FROM stays a JOIN stays b ON b.patient_id = a.patient_id AND b.admit_date > a.admit_date GROUP BY 1;
WITH first AS (SELECT patient_id, MIN(admit_date) AS day FROM encounters WHERE enc_type = 'IP' GROUP BY 1)
SELECT p.sex, COUNT(*), COUNT(f.day), SUM(p.death_date - f.day) FROM patients p LEFT JOIN first f USING (patient_id) GROUP BY 1;
WITH first AS (SELECT patient_id, MIN(admit_date) AS day FROM encounters GROUP BY 1)
SELECT COUNT(*), SUM(e.admit_date - f.day) FROM first f JOIN encounters e USING (patient_id) WHERE e.enc_type = 'IP';
SELECT p.sex, COUNT(DISTINCT p.patient_id) FROM patients p WHERE p.patient_id IN (
    SELECT patient_id FROM encounters WHERE enc_type = 'IP' GROUP BY 1 HAVING SUM(length_of_stay) > 3) GROUP BY 1;
SELECT p.sex, COUNT(DISTINCT p.patient_id) FROM patients p WHERE p.patient_id NOT IN (
    SELECT patient_id FROM encounters WHERE enc_type = 'IP' GROUP BY 1 HAVING SUM(length_of_stay) > 3) GROUP BY 1;
SELECT a.dx_group, COUNT(*) FROM encounters a JOIN encounters b ON a.provider_id = b.provider_id WHERE a.enc_type = 'IP' AND b.length_of_stay > 1 GROUP BY 1;
SELECT drug_id, COUNT(DISTINCT patient_id) FROM medications WHERE EXTRACT(YEAR FROM start_date) = 2020 GROUP BY 1;
SELECT COUNT(*) FROM medications a JOIN medications b ON a.patient_id = b.patient_id AND a.start_date - b.start_date BETWEEN 1 AND 90
    WHERE a.start_date >= '2020-01-01';
