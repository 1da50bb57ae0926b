-- weight: 2
-- Among patients with diagnoses 98 and 309, which came first?
WITH a AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 98
GROUP BY 1),
b AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 309
GROUP BY 1)
SELECT CASE WHEN a.d < b.d THEN 'dx98' WHEN a.d > b.d THEN 'dx309' ELSE 'same day' END AS came_first, COUNT(*) AS n
FROM a JOIN b USING (patient_id)
GROUP BY 1 ORDER BY 1;
