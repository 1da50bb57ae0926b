-- weight: 4
-- How many patients born before 1951 had a stay of a week or more since 2023?
SELECT COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
WHERE p.birth_year < 1951
AND EXISTS (SELECT 1
FROM encounters e
WHERE e.patient_id = p.patient_id AND e.enc_type = 'IP' AND e.length_of_stay >= 7 AND e.admit_date >= DATE '2023-01-01');
