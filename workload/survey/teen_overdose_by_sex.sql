-- How many teenagers came to an emergency department with an overdose, by sex?
-- weight: 11
SELECT CASE p.sex WHEN 'F' THEN 'Female' WHEN 'M' THEN 'Male' ELSE 'Unknown' END AS gender, COUNT(DISTINCT p.patient_id) AS n
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.dx_group = 500 AND e.enc_type = 'ED' AND EXTRACT(YEAR FROM e.admit_date) BETWEEN p.birth_year + 13 AND p.birth_year + 19
GROUP BY gender ORDER BY gender;
