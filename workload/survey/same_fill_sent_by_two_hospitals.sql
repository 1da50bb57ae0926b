-- How many fills were reported more than once, and how many of those by different hospitals?
-- weight: 3
SELECT COUNT(*) AS repeated, SUM(CASE WHEN lo <> hi THEN 1 ELSE 0 END) AS across_sites FROM (SELECT MIN(hospital_id) AS lo, MAX(hospital_id) AS hi FROM medications GROUP BY patient_id, drug_id, start_date HAVING COUNT(*) > 1) t;
