-- How many patients have two diabetes visits at least 30 days apart since 2023 and a metformin fill, but no insulin?
-- weight: 4
WITH dm AS (
  SELECT patient_id FROM encounters
  WHERE dx_group = 2 AND admit_date >= DATE '2023-01-01'
  GROUP BY patient_id
  HAVING MAX(admit_date) - MIN(admit_date) >= 30
)
SELECT COUNT(*) AS n_patients
FROM dm
WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = dm.patient_id AND m.drug_id = 14 AND m.start_date >= DATE '2023-01-01')
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = dm.patient_id AND m.drug_id IN (15, 16, 17));
