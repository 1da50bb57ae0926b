-- How many deaths and censorings fall in each month after a first diagnosis of group 28, for a Kaplan-Meier curve?
-- weight: 2
WITH idx AS (SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 28 GROUP BY patient_id),
last_seen AS (SELECT patient_id, MAX(admit_date) AS last_date FROM encounters GROUP BY patient_id),
death AS (SELECT patient_id, MIN(death_date) AS death_date FROM patients GROUP BY patient_id),
fu AS (SELECT i.patient_id, CASE WHEN d.death_date IS NOT NULL THEN 1 ELSE 0 END AS event,
              COALESCE(d.death_date, l.last_date) - i.index_date AS days
       FROM idx i JOIN last_seen l ON l.patient_id = i.patient_id LEFT JOIN death d ON d.patient_id = i.patient_id)
SELECT days / 30 AS month, SUM(event) AS deaths, SUM(1 - event) AS censored FROM fu WHERE days BETWEEN 0 AND 1825 GROUP BY 1 ORDER BY 1;
