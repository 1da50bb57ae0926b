-- How many patients meet the heart failure definition of one inpatient stay or two outpatient visit days in 2024 to 2026?
-- weight: 3
SELECT COUNT(*) AS n_patients
FROM (
  SELECT patient_id
  FROM encounters
  WHERE dx_group = 8 AND admit_date BETWEEN '2024-01-01' AND '2026-12-31'
  GROUP BY patient_id
  HAVING SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) >= 1
      OR COUNT(DISTINCT CASE WHEN enc_type IN ('AV', 'TH') THEN admit_date END) >= 2
) q;
