-- Temporal query: patients with group 412 in the six months after a group 201 diagnosis.
-- weight: 4
SELECT COUNT(DISTINCT e1.patient_id) AS patient_num_count
FROM encounters e1
WHERE e1.dx_group = 201
  AND EXISTS (SELECT 1 FROM encounters e2
              WHERE e2.patient_id = e1.patient_id AND e2.dx_group = 412
                AND e2.admit_date > e1.admit_date AND e2.admit_date <= e1.admit_date + INTERVAL '6 months');
