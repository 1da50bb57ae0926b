-- weight: 1
-- Which 30 conditions and drugs are commonest in the year before starting drug 93?
WITH c AS (SELECT patient_id, MIN(start_date) AS d
FROM medications
WHERE drug_id = 93
GROUP BY patient_id),
cov AS (SELECT c.patient_id, CAST(e.dx_group AS BIGINT) * 1000 + 102 AS covariate_id
FROM c JOIN encounters e ON e.patient_id = c.patient_id
WHERE e.admit_date BETWEEN c.d - 365 AND c.d - 1
UNION SELECT c.patient_id, CAST(m.drug_id AS BIGINT) * 1000 + 302
FROM c JOIN medications m ON m.patient_id = c.patient_id
WHERE m.start_date BETWEEN c.d - 365 AND c.d - 1)
SELECT covariate_id, COUNT(*) AS sum_value, ROUND(100.0 * COUNT(*) / (SELECT COUNT(*)
FROM c), 1) AS pct
FROM cov
GROUP BY covariate_id ORDER BY sum_value DESC, covariate_id LIMIT 30;
