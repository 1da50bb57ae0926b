-- How many people had depression and back pain coded on the same day?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, admit_date FROM encounters WHERE dx_group IN (412, 93) GROUP BY patient_id, admit_date HAVING COUNT(DISTINCT dx_group) = 2) d;
