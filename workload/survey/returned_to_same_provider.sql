-- How many people with hypertension saw the same provider at least three times since 2023?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, provider_id FROM encounters WHERE admit_date >= '2023-01-01' AND provider_id IS NOT NULL
  GROUP BY patient_id, provider_id HAVING COUNT(*) >= 3 AND MAX(CASE WHEN dx_group = 98 THEN 1 ELSE 0 END) = 1) t;
