-- At most 100 gates a row, and 64 rows of result.
WITH x AS (SELECT DISTINCT e.patient_id, e.admit_date, m.start_date, m.drug_id FROM encounters e JOIN medications m ON
m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + e.length_of_stay WHERE e.enc_type = 'IP')
SELECT p.sex, COUNT(DISTINCT x.patient_id) FROM x JOIN patients p USING (patient_id) GROUP BY 1;
-- At most 80 gates a row, and 64 rows of result.
SELECT enc_type, COUNT(DISTINCT patient_id) FROM (SELECT e.patient_id, e.enc_type, RANK() OVER (PARTITION BY e.patient_id ORDER BY
e.admit_date) r FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND e.admit_date > m.start_date WHERE drug_id
= 861) t WHERE r = 1 GROUP BY 1;
-- At most 200 gates a row, and 64 rows of result.
SELECT hospital_id, COUNT(*) FROM (SELECT patient_id, hospital_id, admit_date FROM encounters WHERE dx_group = 98 UNION SELECT
patient_id, hospital_id, admit_date FROM encounters WHERE dx_code LIKE 'E11%') u GROUP BY 1;
-- At most 900 gates a row, and 64 rows of result.
WITH ev AS (SELECT patient_id, admit_date AS d FROM encounters WHERE dx_group = 98 UNION SELECT patient_id, admit_date +
length_of_stay FROM encounters WHERE enc_type = 'IP') SELECT COUNT(DISTINCT ev.patient_id) FROM ev JOIN medications m ON
m.patient_id = ev.patient_id AND m.start_date BETWEEN ev.d AND ev.d + 30 WHERE drug_id = 861;
-- At most 5000 gates a row, and 64 rows of result.
SELECT e.hospital_id, COUNT(*) AS prescriptions, SUM(CASE WHEN m.days_supply > 7 THEN 1 ELSE 0 END) AS over_7_days FROM encounters
e JOIN medications m ON m.hospital_id = e.hospital_id AND m.encounter_id = e.encounter_id WHERE e.enc_type = 'ED' AND
m.days_supply IS NOT NULL AND e.admit_date BETWEEN '2020-01-01' AND '2025-12-31' GROUP BY e.hospital_id ORDER BY e.hospital_id;
-- At most 7500 gates a row, and 64 rows of result.
SELECT e.hospital_id, COUNT(DISTINCT e.encounter_id), COUNT(DISTINCT m.encounter_id) FROM encounters e LEFT JOIN medications m ON
m.encounter_id = e.encounter_id AND m.drug_id IN (93,861) WHERE e.dx_group = 98 GROUP BY 1;
-- At most 4000 gates a row, and 8192 rows of result.
SELECT dx_code, COUNT(*) FROM encounters GROUP BY 1 HAVING COUNT(*) >= 10000 ORDER BY 2 DESC;
-- At most 8000 gates a row, and 128 rows of result.
SELECT * FROM (SELECT hospital_id, dx_code, COUNT(*) n, ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC,
dx_code) r FROM encounters WHERE enc_type = 'ED' GROUP BY 1,2) t WHERE r <= 5 ORDER BY 1, r;
-- At most 6000 gates a row, and 64 rows of result.
SELECT sex, COUNT(*), SUM(CASE WHEN nx - admit_date <= 30 THEN 1 ELSE 0 END) FROM (SELECT sex, admit_date, LEAD(admit_date) OVER
(PARTITION BY e.patient_id ORDER BY admit_date) nx FROM encounters e JOIN patients p USING (patient_id, hospital_id) WHERE
enc_type = 'IP') t GROUP BY 1;
