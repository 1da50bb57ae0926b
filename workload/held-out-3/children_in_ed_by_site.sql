-- weight: 5
-- How many children came to each emergency department with diagnosis 309 or 304 since 2022?
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e JOIN patients p USING (patient_id, hospital_id)
WHERE e.enc_type = 'ED' AND e.dx_group IN (309, 304) AND e.admit_date >= DATE '2022-01-01' AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 18
GROUP BY 1 ORDER BY 1;
