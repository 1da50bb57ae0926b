-- weight: 2
-- Group 98 cases by the rule "one admission, or two other visits at least 30 days apart", by how they qualify.
WITH pt AS (
  SELECT patient_id, MAX(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) AS ip,
         MAX(CASE WHEN enc_type <> 'IP' THEN admit_date END) - MIN(CASE WHEN enc_type <> 'IP' THEN admit_date END) AS op_span
  FROM encounters
  WHERE dx_group = 98 AND admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
)
SELECT CASE WHEN ip = 1 AND op_span >= 30 THEN 'both' WHEN ip = 1 THEN 'inpatient' ELSE 'outpatient' END AS route, COUNT(*) AS cases
FROM pt
WHERE ip = 1 OR op_span >= 30
GROUP BY 1
ORDER BY 1;
