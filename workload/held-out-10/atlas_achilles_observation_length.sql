-- How long are persons observed, in steps of 30 days (Achilles 108)?
-- weight: 1
WITH op AS (SELECT patient_id AS person_id, MIN(admit_date) AS start_date, MAX(admit_date) AS end_date FROM encounters GROUP BY patient_id)
SELECT 108 AS analysis_id, FLOOR((end_date - start_date) / 30) AS stratum_1, COUNT(DISTINCT person_id) AS count_value FROM op GROUP BY 2 ORDER BY 2;
