-- Among initiators of drug 1714 versus 2951 with no prior diagnosis 98, what is its one-year risk?
WITH starts AS (
  SELECT patient_id, MIN(start_date) FILTER (WHERE drug_id = 1714) AS a, MIN(start_date) FILTER (WHERE drug_id = 2951) AS b
  FROM medications WHERE drug_id IN (1714, 2951) GROUP BY patient_id
), cohort AS (
  SELECT patient_id, LEAST(a, b) AS t0, CASE WHEN b IS NULL OR a < b THEN 'drug 1714' ELSE 'drug 2951' END AS arm
  FROM starts WHERE a IS DISTINCT FROM b
), outcome AS (
  SELECT patient_id, MIN(admit_date) AS onset FROM encounters WHERE dx_group = 98 GROUP BY patient_id
)
SELECT arm, COUNT(*) AS n, SUM(CASE WHEN onset <= t0 + 365 THEN 1 ELSE 0 END) AS events,
       ROUND(AVG(CASE WHEN onset <= t0 + 365 THEN 100.0 ELSE 0 END), 2) AS risk_pct
FROM cohort LEFT JOIN outcome USING (patient_id)
WHERE t0 < DATE '2025-01-01' AND (onset IS NULL OR onset > t0)
GROUP BY arm
ORDER BY arm;
