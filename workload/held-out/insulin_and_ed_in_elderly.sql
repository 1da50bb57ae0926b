-- How many people of 75 or more had an emergency visit within 30 days of an insulin fill?
-- weight: 11
SELECT COUNT(DISTINCT p.patient_id) FROM patients p, medications m, encounters e
WHERE p.patient_id = m.patient_id AND m.patient_id = e.patient_id AND m.drug_id = 477 AND e.enc_type = 'ED'
  AND e.admit_date BETWEEN m.start_date AND m.start_date + 30 AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year >= 75;
