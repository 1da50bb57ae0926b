-- How many pairs of stays at one hospital overlap?
-- weight: 3
SELECT a.hospital_id, COUNT(*) AS pairs FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.hospital_id = b.hospital_id AND a.encounter_id < b.encounter_id
WHERE a.enc_type = 'IP' AND b.enc_type = 'IP' AND a.admit_date < b.admit_date + b.length_of_stay AND b.admit_date < a.admit_date + a.length_of_stay GROUP BY a.hospital_id ORDER BY 1;
