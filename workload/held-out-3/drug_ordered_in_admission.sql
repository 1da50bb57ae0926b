-- weight: 4
-- How many patients had drug 1714 ordered in an inpatient encounter?
SELECT COUNT(DISTINCT m.patient_id) AS n_patients
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND e.hospital_id = m.hospital_id AND e.encounter_id = m.encounter_id
WHERE m.drug_id = 1714 AND e.enc_type = 'IP';
