-- How many fractures per hundred people are there after 50, by age and sex?
-- weight: 4
SELECT p.sex, CASE WHEN p.yob < 1945 THEN '80+' WHEN p.yob < 1960 THEN '65-79' ELSE '50-64' END AS band, COUNT(*) AS people, ROUND(100.0 * SUM(COALESCE(f.n, 0)) / COUNT(*), 2) AS per_100
FROM (SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS yob FROM patients GROUP BY 1) p LEFT JOIN (SELECT patient_id, COUNT(DISTINCT admit_date) AS n FROM encounters WHERE dx_group = 505 AND admit_date >= '2021-01-01' GROUP BY 1) f USING (patient_id)
WHERE p.yob <= 1975 GROUP BY 1, 2 ORDER BY 1, 2;
