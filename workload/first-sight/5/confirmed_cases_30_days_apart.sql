-- How many patients have two diagnoses of group 201 between 30 and 365 days apart?
SELECT COUNT(DISTINCT a.patient_id) AS confirmed_cases
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date BETWEEN a.admit_date + 30 AND a.admit_date + 365
WHERE a.dx_group = 201 AND b.dx_group = 201;
