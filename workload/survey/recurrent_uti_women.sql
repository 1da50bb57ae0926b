-- How many women had another urinary infection 14 to 180 days after one?
-- weight: 11
SELECT COUNT(DISTINCT a.patient_id)
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.dx_group = a.dx_group AND b.admit_date - a.admit_date BETWEEN 14 AND 180
WHERE a.dx_group = 191 AND a.patient_id IN (SELECT patient_id FROM patients WHERE sex = 'F');
