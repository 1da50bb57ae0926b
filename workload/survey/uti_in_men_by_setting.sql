-- How many men had a urinary infection, in each setting?
-- weight: 11
SELECT enc_type, COUNT(DISTINCT patient_id) AS men, COUNT(*) AS visits FROM encounters e
WHERE dx_group = 191 AND 'M' IN (SELECT sex FROM patients p WHERE p.patient_id = e.patient_id) GROUP BY enc_type ORDER BY enc_type;
