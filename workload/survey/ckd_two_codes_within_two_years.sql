-- How many people have two kidney disease codes between 90 and 730 days apart?
-- weight: 14
SELECT COUNT(DISTINCT k1.patient_id) FROM encounters k1
WHERE k1.dx_code LIKE 'T38%' AND EXISTS (SELECT 1 FROM encounters k2 WHERE k2.patient_id = k1.patient_id AND k2.dx_code LIKE 'T38%'
  AND k2.admit_date >= k1.admit_date + 90 AND k2.admit_date <= k1.admit_date + 730);
