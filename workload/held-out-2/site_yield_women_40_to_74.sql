-- How many women aged 40 to 74 with group 201 since 2023 could each site contribute?
-- weight: 5
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS n
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.dx_group = 201 AND e.admit_date >= '2023-01-01'
  AND p.sex = 'F' AND 2025 - p.birth_year BETWEEN 40 AND 74
GROUP BY e.hospital_id
ORDER BY n DESC, e.hospital_id;
