-- weight: 5
-- Children admitted with a J54 or J34 code in 2021-2025, at hospitals with at least 11 of them.
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS children
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' AND (e.dx_code LIKE 'J54%' OR e.dx_code LIKE 'J34%')
  AND e.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
  AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 0 AND 17
GROUP BY e.hospital_id
HAVING COUNT(DISTINCT e.patient_id) >= 11
ORDER BY children DESC, e.hospital_id;
