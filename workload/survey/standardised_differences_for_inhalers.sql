-- Standardised differences in age and prior visits between starters of two COPD inhalers.
-- weight: 1
WITH s AS (SELECT DISTINCT ON (patient_id) patient_id, drug_id, start_date FROM medications WHERE drug_id IN (178, 1415) ORDER BY patient_id, start_date, drug_id),
b AS (SELECT s.drug_id, EXTRACT(YEAR FROM s.start_date) - (SELECT MAX(birth_year) FROM patients p WHERE p.patient_id = s.patient_id) AS age,
             (SELECT COUNT(*) FROM encounters e WHERE e.patient_id = s.patient_id AND e.admit_date BETWEEN s.start_date - 365 AND s.start_date - 1) AS visits FROM s),
l AS (SELECT drug_id, 'age' AS covariate, age AS v FROM b UNION ALL SELECT drug_id, 'visits', visits FROM b),
m AS (SELECT drug_id, covariate, AVG(v) AS mu, VAR_SAMP(v) AS s2 FROM l GROUP BY 1, 2)
SELECT t.covariate, ROUND(((t.mu - c.mu) / SQRT((t.s2 + c.s2) / 2))::numeric, 3) AS smd FROM m t JOIN m c ON c.covariate = t.covariate WHERE t.drug_id = 178 AND c.drug_id = 1415 ORDER BY 1;
