-- At each hospital, how many patients were admitted for a heart attack since 2024 with no bleed in the six months before?
-- weight: 3
SELECT mi.hospital_id, COUNT(DISTINCT mi.patient_id) AS n_patients
FROM encounters mi
WHERE mi.dx_group = 6 AND mi.enc_type = 'IP' AND mi.admit_date >= DATE '2024-01-01'
  AND NOT EXISTS (
    SELECT 1 FROM encounters b
    WHERE b.patient_id = mi.patient_id AND b.dx_group IN (33, 34)
      AND b.admit_date BETWEEN mi.admit_date - INTERVAL '6 months' AND mi.admit_date)
GROUP BY mi.hospital_id
ORDER BY n_patients DESC, mi.hospital_id;
