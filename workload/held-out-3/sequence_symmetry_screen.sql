-- weight: 1
-- Which 25 diagnoses most often first appear in the year after starting drug 861, and how often in the year before?
WITH r AS (SELECT patient_id, MIN(start_date) AS d
FROM medications
WHERE drug_id = 861
GROUP BY patient_id),
x AS (SELECT patient_id, dx_group, MIN(admit_date) AS d
FROM encounters
WHERE dx_group <> 98
GROUP BY patient_id, dx_group)
SELECT x.dx_group, SUM(CASE WHEN x.d > r.d THEN 1 ELSE 0 END) AS n_after, SUM(CASE WHEN x.d < r.d THEN 1 ELSE 0 END) AS n_before
FROM r JOIN x ON x.patient_id = r.patient_id
WHERE ABS(x.d - r.d) BETWEEN 7 AND 365
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;
