-- How many people were admitted on the day of an emergency asthma visit or the next?
-- weight: 11
SELECT COUNT(DISTINCT ed.patient_id) FROM encounters ed JOIN encounters ip ON ip.patient_id = ed.patient_id
WHERE ed.enc_type = 'ED' AND ed.dx_group = 201 AND ip.enc_type = 'IP' AND (ip.admit_date = ed.admit_date OR ip.admit_date = ed.admit_date + 1);
