-- How many people have schizophrenia and diabetes, rounded to the nearest five?
-- weight: 11
SELECT ROUND(COUNT(DISTINCT s.patient_id) / 5.0) * 5 AS obfuscated_count
FROM encounters s INNER JOIN encounters d ON s.patient_id = d.patient_id WHERE s.dx_code LIKE 'I58%' AND d.dx_code LIKE 'O66%';
