-- How many people had an antidepressant ordered at a telehealth visit?
-- weight: 10
SELECT COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e ON e.encounter_id = m.encounter_id
WHERE e.enc_type = 'TH' AND m.drug_id IN (2567, 3804);
