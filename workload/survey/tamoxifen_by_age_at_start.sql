-- How many women with breast cancer started tamoxifen before and after age 50?
-- weight: 10
WITH s AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 2822 GROUP BY patient_id),
demo AS (SELECT DISTINCT ON (patient_id) patient_id, sex, birth_year FROM patients ORDER BY patient_id, hospital_id, birth_year, sex)
SELECT EXTRACT(YEAR FROM s.d) - demo.birth_year >= 50 AS fifty_plus, COUNT(*) AS n
FROM s JOIN demo USING (patient_id)
WHERE demo.sex = 'F' AND s.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 397) GROUP BY 1 ORDER BY 1;
