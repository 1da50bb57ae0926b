-- How many of hospital 4's living patients over 40 have COPD coded anywhere in the network?
-- weight: 12
SELECT COUNT(DISTINCT p.patient_id) FROM patients p JOIN (SELECT patient_id FROM encounters WHERE dx_group = 196 AND admit_date NOT BETWEEN '1990-01-01' AND '2009-12-31') c ON c.patient_id = p.patient_id
WHERE p.hospital_id = 4 AND p.birth_year < 1985 AND p.death_date IS NULL;
