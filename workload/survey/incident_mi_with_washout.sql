-- How many people had an infarction in 2023 with none in the two years before it?
-- weight: 12
SELECT COUNT(DISTINCT i.patient_id) FROM encounters i
WHERE i.dx_group = 299 AND i.admit_date >= '2023-01-01' AND i.admit_date < '2024-01-01'
  AND NOT EXISTS (SELECT 1 FROM encounters w WHERE w.patient_id = i.patient_id AND w.dx_group = 299
                  AND w.admit_date < i.admit_date AND w.admit_date >= i.admit_date - INTERVAL '2 years');
