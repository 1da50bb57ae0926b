-- At each hospital, how many patients seen for group 520 since 2023 have never had drug 1714 or 2951?
-- weight: 5
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS untreated
FROM encounters e
WHERE e.dx_group = 520
  AND e.admit_date >= DATE '2023-01-01'
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (1714, 2951))
GROUP BY e.hospital_id
ORDER BY e.hospital_id;
