-- How many hypertension patients have filled at least three different blood pressure drugs since 2021?
-- weight: 2
SELECT COUNT(*) AS n_patients
FROM (
  SELECT m.patient_id
  FROM medications m
  WHERE m.drug_id IN (1, 2, 3, 4, 5, 7) AND m.start_date >= DATE '2021-01-01'
    AND m.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 1)
  GROUP BY m.patient_id
  HAVING COUNT(DISTINCT m.drug_id) >= 3
) t;
