-- How many children aged 6 to 17 at the visit came to each hospital's emergency department for asthma in the last two years?
-- weight: 3
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS children, COUNT(*) AS ed_visits
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.dx_group = 5 AND e.enc_type = 'ED'
  AND e.admit_date >= DATE '2025-01-01'
  AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 6 AND 17
GROUP BY e.hospital_id
ORDER BY e.hospital_id;
