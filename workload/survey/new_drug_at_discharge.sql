-- How many people started a proton pump inhibitor for the first time during an admission?
-- weight: 10
SELECT COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND e.enc_type = 'IP' AND m.start_date >= e.admit_date AND m.start_date <= e.admit_date + e.length_of_stay
WHERE m.drug_id = 2737 AND NOT EXISTS (SELECT 1 FROM medications o WHERE o.patient_id = m.patient_id AND o.drug_id = m.drug_id AND o.start_date < m.start_date);
