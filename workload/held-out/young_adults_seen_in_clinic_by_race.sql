-- How many people aged 18 to 29 had two outpatient visits since 2024, by race?
-- weight: 12
SELECT race, COUNT(DISTINCT patient_id) AS n FROM patients p WHERE 2025 - birth_year BETWEEN 18 AND 29 AND EXISTS (
  SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.enc_type IN ('AV', 'TH') AND e.admit_date >= '2024-01-01' GROUP BY e.patient_id HAVING COUNT(*) >= 2) GROUP BY race ORDER BY race;
