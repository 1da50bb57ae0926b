-- How many different diagnosis groups did patients have in 2025, by age?
-- weight: 1
WITH burden AS (SELECT patient_id, COUNT(DISTINCT dx_group) AS conditions FROM encounters WHERE admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY patient_id)
SELECT CASE WHEN p.birth_year > 1980 THEN 'under 45' WHEN p.birth_year > 1960 THEN '45-64' ELSE '65 and over' END AS age,
       COUNT(*) AS n, AVG(b.conditions) AS mean_conditions, SUM(CASE WHEN b.conditions >= 3 THEN 1 ELSE 0 END) AS three_or_more
FROM burden b JOIN (SELECT patient_id, MIN(birth_year) AS birth_year FROM patients GROUP BY patient_id) p ON p.patient_id = b.patient_id
GROUP BY 1 ORDER BY 1;
