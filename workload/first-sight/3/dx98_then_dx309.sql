-- How many patients had a group 309 visit within a year after a group 98 visit, by setting of the later visit?
-- weight: 5
SELECT b.enc_type, COUNT(DISTINCT a.patient_id) AS patients
FROM encounters a
JOIN encounters b ON a.patient_id = b.patient_id
WHERE a.dx_group = 98 AND b.dx_group = 309 AND b.admit_date - a.admit_date BETWEEN 1 AND 365
GROUP BY b.enc_type
ORDER BY b.enc_type;
