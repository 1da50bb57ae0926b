-- Which diagnoses in the prior year differ most between starters of the two statins?
-- weight: 1
WITH c AS (SELECT patient_id, drug_id, start_date FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn FROM medications WHERE drug_id IN (1714, 2951)) x WHERE rn = 1),
n AS (SELECT SUM(CASE WHEN drug_id = 1714 THEN 1 ELSE 0 END) AS nt, SUM(CASE WHEN drug_id = 2951 THEN 1 ELSE 0 END) AS nc FROM c),
cov AS (SELECT DISTINCT c.patient_id, c.drug_id, e.dx_group FROM c JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date BETWEEN c.start_date - 365 AND c.start_date),
s AS (SELECT dx_group, COUNT(*) FILTER (WHERE drug_id = 1714) AS t, COUNT(*) FILTER (WHERE drug_id = 2951) AS k FROM cov GROUP BY dx_group)
SELECT dx_group, t, k, ROUND(ABS(t * 1.0 / nt - k * 1.0 / nc), 4) AS difference FROM s CROSS JOIN n ORDER BY difference DESC, dx_group LIMIT 25;
