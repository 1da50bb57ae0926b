-- How many stays begin before the same patient's earlier stay has ended?
-- weight: 1
SELECT b.hospital_id, COUNT(*) AS overlapping_pairs
FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.encounter_id <> b.encounter_id
 AND b.admit_date >= a.admit_date AND b.admit_date < a.admit_date + a.length_of_stay
WHERE a.enc_type = 'IP' AND b.enc_type = 'IP' GROUP BY b.hospital_id ORDER BY b.hospital_id;
