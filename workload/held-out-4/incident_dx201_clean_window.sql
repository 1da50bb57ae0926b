-- weight: 3
-- How many patients had diagnosis 201 since 2021 after two years in care without it?
SELECT COUNT(DISTINCT e.patient_id) AS n FROM encounters e
WHERE e.dx_group = 201 AND e.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
  AND NOT EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = e.patient_id AND b.dx_group = 201
                  AND b.admit_date BETWEEN e.admit_date - 730 AND e.admit_date - 1)
  AND EXISTS (SELECT 1 FROM encounters v WHERE v.patient_id = e.patient_id AND v.admit_date <= e.admit_date - 730);
