-- How many hospitals have at least 50 people with epilepsy, and how many people do they hold
-- together?
-- weight: 10
SELECT COUNT(*) AS sites, SUM(n) AS people, MIN(n) AS smallest FROM (SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM encounters WHERE dx_group = 294 GROUP BY hospital_id) s WHERE n >= 50;
