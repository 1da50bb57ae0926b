-- How many adults had an opioid in an emergency encounter that was not for a fracture?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) AS patient_num_count FROM medications
WHERE drug_id = 946 AND (patient_id, encounter_id) IN (SELECT patient_id, encounter_id FROM encounters WHERE enc_type = 'ED' AND dx_group <> 505) AND patient_id IN (SELECT patient_id FROM patients WHERE birth_year < 2005);
