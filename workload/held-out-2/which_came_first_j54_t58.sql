-- Among patients with both groups 201 and 412, which came first, and by how many days on average?
-- weight: 3
SELECT CASE WHEN a < b THEN '201 first' WHEN a > b THEN '412 first' ELSE 'same day' END AS sequence,
       COUNT(*) AS n, ROUND(AVG(ABS(a - b)), 1) AS mean_days
FROM (SELECT patient_id, MIN(CASE WHEN dx_group = 201 THEN admit_date END) AS a, MIN(CASE WHEN dx_group = 412 THEN admit_date END) AS b
      FROM encounters GROUP BY patient_id) f
WHERE a IS NOT NULL AND b IS NOT NULL
GROUP BY 1 ORDER BY 1;
