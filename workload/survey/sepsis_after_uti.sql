-- How many people were admitted for sepsis within two weeks of a urinary infection?
-- weight: 11
WITH uti AS (SELECT patient_id, admit_date AS uti_date FROM encounters WHERE dx_group = 191),
sepsis AS (SELECT patient_id, admit_date AS sepsis_date FROM encounters WHERE dx_group = 186 AND enc_type = 'IP')
SELECT COUNT(DISTINCT patient_id) FROM uti NATURAL JOIN sepsis WHERE sepsis_date - uti_date >= 0 AND sepsis_date - uti_date <= 14;
