-- In people with both, does depression or back pain come first?
-- weight: 3
SELECT CASE WHEN dep < pain THEN 'depression' WHEN dep > pain THEN 'pain' ELSE 'same day' END AS came_first, COUNT(*) AS n, AVG(ABS(dep - pain)) AS mean_days_apart
FROM (SELECT patient_id, MIN(admit_date) AS dep FROM encounters WHERE dx_group = 412 GROUP BY 1) a JOIN (SELECT patient_id, MIN(admit_date) AS pain FROM encounters WHERE dx_group = 93 GROUP BY 1) b USING (patient_id) GROUP BY 1 ORDER BY 1;
