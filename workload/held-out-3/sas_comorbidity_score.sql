-- weight: 3
-- How is a weighted comorbidity score distributed among patients seen in 2024?
SELECT score, COUNT(*) AS freq
FROM (SELECT patient_id, MAX(CASE WHEN dx_group = 98 THEN 1 ELSE 0 END)
+ MAX(CASE WHEN dx_group = 520 THEN 1 ELSE 0 END)
+ 2 * MAX(CASE WHEN dx_group = 304 THEN 1 ELSE 0 END)
+ 3 * MAX(CASE WHEN dx_group = 407 THEN 1 ELSE 0 END)
+ 6 * MAX(CASE WHEN dx_group BETWEEN 186 AND 191 THEN 1 ELSE 0 END) AS score
FROM encounters
WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY patient_id) AS a
GROUP BY score ORDER BY score;
