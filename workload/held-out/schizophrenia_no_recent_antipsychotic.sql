-- How many people seen for schizophrenia in 2025 had no antipsychotic in the 120 days before their
-- last such visit?
-- weight: 11
SELECT COUNT(*) FROM (SELECT patient_id, MAX(admit_date) AS v FROM encounters WHERE dx_group = 181 AND EXTRACT(YEAR FROM admit_date) = 2025 GROUP BY patient_id) s
WHERE NOT EXISTS (SELECT 1 FROM medications WHERE medications.patient_id = s.patient_id AND drug_id IN (433, 1670) AND start_date <= v AND start_date > v - 120);
