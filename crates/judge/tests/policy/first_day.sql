SELECT COUNT(DISTINCT patient_id) FROM patients
SELECT sex, COUNT(DISTINCT patient_id) FROM patients GROUP BY 1 ORDER BY 1
SELECT race, sex, COUNT(DISTINCT patient_id) FROM patients GROUP BY 1, 2 ORDER BY 1, 2
SELECT birth_year / 10 * 10 AS decade, COUNT(DISTINCT patient_id) FROM patients GROUP BY 1 ORDER BY 1
SELECT hospital_id, COUNT(*), COUNT(DISTINCT patient_id) FROM encounters GROUP BY 1 ORDER BY 1
SELECT enc_type, COUNT(*), ROUND(AVG(length_of_stay), 1) FROM encounters GROUP BY 1 ORDER BY 1
SELECT EXTRACT(YEAR FROM admit_date), COUNT(*) FROM encounters GROUP BY 1 ORDER BY 1
SELECT DATE_TRUNC('month', admit_date)::date, COUNT(*) FROM encounters WHERE enc_type = 'ED' GROUP BY 1 ORDER BY 1
SELECT TO_CHAR(admit_date, 'YYYY-MM'), COUNT(*) FROM encounters WHERE admit_date >= DATE '2024-01-01' GROUP BY 1 ORDER BY 1
SELECT EXTRACT(YEAR FROM admit_date), enc_type, COUNT(*) FROM encounters GROUP BY 1, 2 ORDER BY 1, 2
SELECT dx_group, COUNT(DISTINCT patient_id) AS n FROM encounters GROUP BY 1 ORDER BY n DESC LIMIT 10
SELECT dx_code, COUNT(DISTINCT patient_id) AS n FROM encounters GROUP BY 1 ORDER BY n DESC LIMIT 20
SELECT drug_id, COUNT(DISTINCT patient_id) AS n FROM medications GROUP BY 1 ORDER BY n DESC LIMIT 10
SELECT DISTINCT dx_code FROM encounters WHERE dx_code LIKE 'E04%'
SELECT dx_code, COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 3 GROUP BY 1 ORDER BY 1
SELECT DATE_TRUNC('month', t0)::date, COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 4 GROUP BY 1) firsts WHERE t0 >= DATE '2025-01-01' GROUP BY 1 ORDER BY 1
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 3
SELECT COUNT(DISTINCT patient_id) FROM encounters e JOIN medications m USING (patient_id) WHERE dx_group = 3 AND drug_id = 21 AND start_date BETWEEN admit_date AND admit_date + 30
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 1 AND patient_id NOT IN (SELECT patient_id FROM medications WHERE drug_id = 7)
SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) FROM encounters WHERE enc_type = 'IP'
SELECT ROUND(AVG(charge), 2), ROUND(STDDEV(charge), 2) FROM encounters WHERE enc_type = 'IP'
SELECT COUNT(DISTINCT patient_id) FROM patients WHERE death_date IS NOT NULL
SELECT n, COUNT(*) FROM (SELECT patient_id, LEAST(COUNT(*), 10) AS n FROM encounters GROUP BY 1) t GROUP BY 1 ORDER BY 1
SELECT sex, COUNT(DISTINCT patient_id) FROM patients JOIN encounters USING (patient_id) WHERE dx_group = 3 GROUP BY 1
SELECT dx_group, COUNT(*) AS n FROM encounters GROUP BY 1 ORDER BY n DESC LIMIT 10
SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1 HAVING COUNT(*) > 2000 ORDER BY 2 DESC
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING COUNT(DISTINCT hospital_id) > 1) t
SELECT 100.0 * COUNT(*) FILTER (WHERE again) / COUNT(*) FROM (SELECT LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) <= admit_date + 30 AS again FROM encounters WHERE enc_type = 'IP') t
SELECT AVG(2025 - birth_year) FROM patients
SELECT EXTRACT(YEAR FROM start_date), COUNT(DISTINCT patient_id) FROM medications WHERE drug_id IN (7, 14) GROUP BY 1 ORDER BY 1
