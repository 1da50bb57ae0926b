-- What did patients with and without group 2 cost in 2025, in all and in hospital?
-- weight: 2
WITH cost AS (
  SELECT patient_id, MAX(CASE WHEN dx_group = 2 THEN 1 ELSE 0 END) AS has_condition, SUM(charge) AS total,
         SUM(CASE WHEN enc_type = 'IP' THEN charge ELSE 0 END) AS inpatient
  FROM encounters WHERE admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY patient_id)
SELECT has_condition, COUNT(*) AS patients, ROUND(AVG(total), 2) AS mean_total, ROUND(AVG(inpatient), 2) AS mean_inpatient FROM cost GROUP BY has_condition ORDER BY has_condition;
