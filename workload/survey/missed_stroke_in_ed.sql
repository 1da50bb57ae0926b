-- Which diagnoses were given at emergency visits in the month before a stroke admission?
-- weight: 3
SELECT ed.dx_group, COUNT(DISTINCT ed.encounter_id) AS visits FROM encounters s JOIN encounters ed ON ed.patient_id = s.patient_id AND ed.admit_date < s.admit_date AND ed.admit_date >= s.admit_date - INTERVAL '1 month'
WHERE s.dx_group = 510 AND s.enc_type = 'IP' AND ed.enc_type = 'ED' AND ed.dx_group <> 510 GROUP BY ed.dx_group ORDER BY visits DESC, ed.dx_group LIMIT 10;
