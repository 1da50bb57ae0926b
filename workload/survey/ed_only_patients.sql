-- How many people have only ever been seen in an emergency department?
-- weight: 10
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a
WHERE a.enc_type = 'ED' AND NOT EXISTS (SELECT NULL FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type <> 'ED');
