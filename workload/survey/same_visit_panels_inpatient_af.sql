-- How many people over 64 had fibrillation in an inpatient visit at which warfarin was ordered?
-- weight: 10
SELECT COUNT(DISTINCT f.patient_id) AS patient_num_count FROM encounters f
WHERE f.dx_code LIKE 'Y50%' AND f.encounter_id IN (SELECT encounter_id FROM encounters WHERE enc_type = 'IP')
  AND EXISTS (SELECT 1 FROM medications t WHERE t.patient_id = f.patient_id AND t.encounter_id = f.encounter_id AND t.drug_id = 1799)
  AND f.patient_id IN (SELECT patient_id FROM patients WHERE birth_year < 1961);
