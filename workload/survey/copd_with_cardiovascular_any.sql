-- How many people with COPD have any cardiovascular diagnosis, by sex?
-- weight: 13
WITH cohort AS (SELECT patient_id FROM encounters GROUP BY patient_id HAVING MAX(CASE WHEN dx_code LIKE 'J34%' THEN 1 END) = 1 AND MAX(CASE WHEN LEFT(dx_code, 3) IN ('O26', 'O46', 'Y30', 'Y50') THEN 1 END) = 1)
SELECT sex, COUNT(DISTINCT patient_id) AS n FROM cohort LEFT JOIN patients USING (patient_id) GROUP BY sex ORDER BY sex;
