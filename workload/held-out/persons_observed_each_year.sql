-- How many people were under observation for the whole of each year?
-- weight: 3
SELECT 109 AS analysis_id, y.obs_year AS stratum_1, COUNT(DISTINCT op.person_id) AS count_value
FROM (SELECT patient_id AS person_id, MIN(admit_date) AS s, MAX(admit_date) AS e FROM encounters GROUP BY patient_id) op,
     (SELECT DISTINCT EXTRACT(YEAR FROM admit_date) AS obs_year FROM encounters WHERE admit_date BETWEEN '2012-01-01' AND '2024-12-31') y
WHERE EXTRACT(YEAR FROM op.s) < y.obs_year AND EXTRACT(YEAR FROM op.e) > y.obs_year GROUP BY y.obs_year ORDER BY 2;
