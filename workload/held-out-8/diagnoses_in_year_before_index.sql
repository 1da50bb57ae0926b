-- What are the 15 commonest diagnoses in the year before a first group 12 diagnosis?
-- weight: 1
WITH c AS (SELECT patient_id, MIN(admit_date) AS d0 FROM encounters WHERE dx_group = 12 GROUP BY patient_id)
SELECT e.dx_group, COUNT(DISTINCT e.patient_id) AS patients,
       ROUND(100.0 * COUNT(DISTINCT e.patient_id) / (SELECT COUNT(*) FROM c), 1) AS pct
FROM c JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date >= c.d0 - 365 AND e.admit_date < c.d0
GROUP BY e.dx_group ORDER BY patients DESC, e.dx_group LIMIT 15;
