-- weight: 5
-- How old were patients with diagnosis 515 in 2025?
WITH ages AS (
  SELECT patient_id, 2025 - MIN(birth_year) AS age FROM patients
  WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 515) GROUP BY patient_id)
SELECT CASE WHEN age < 18 THEN '0-17' WHEN age < 45 THEN '18-44' WHEN age < 65 THEN '45-64' ELSE '65+' END AS band, COUNT(*) AS n
FROM ages GROUP BY 1 ORDER BY 1;
