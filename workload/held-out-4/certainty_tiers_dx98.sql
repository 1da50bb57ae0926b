-- weight: 3
-- How many definite, probable and possible cases of diagnosis 98 do codes and drugs give?
WITH d AS (SELECT patient_id, COUNT(DISTINCT admit_date) AS n FROM encounters WHERE dx_group = 98 GROUP BY 1),
r AS (SELECT patient_id, COUNT(*) AS n FROM medications WHERE drug_id IN (861, 2098) GROUP BY 1)
SELECT CASE WHEN d.n >= 2 AND r.n >= 1 THEN 'definite' WHEN d.n >= 2 OR (d.n = 1 AND r.n >= 1) THEN 'probable' ELSE 'possible' END AS tier,
       COUNT(*) AS cases
FROM d FULL OUTER JOIN r ON r.patient_id = d.patient_id GROUP BY 1 ORDER BY 1;
