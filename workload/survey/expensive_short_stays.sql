-- How many people had a stay of at most one night that was charged over 20,000?
-- weight: 10
SELECT COUNT(DISTINCT t1.patient_id) AS n FROM encounters t1 WHERE t1.enc_type IN ('IP', 'OS') AND COALESCE(t1.length_of_stay, 0) <= 1 AND t1.charge > 20000.00 AND t1.hospital_id NOT IN (6);
