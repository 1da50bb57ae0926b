-- How many people with depression are there in the academic, community and rural hospitals?
-- weight: 11
SELECT CASE WHEN hospital_id IN (8, 15, 4) THEN 'academic' WHEN hospital_id IN (11, 18, 7, 14, 3, 10) THEN 'community' ELSE 'rural' END AS kind, COUNT(DISTINCT patient_id) AS n
FROM encounters WHERE LEFT(dx_code, 3) = 'T58' GROUP BY 1 ORDER BY 1;
