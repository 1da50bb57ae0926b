-- Patients and records for each code of a candidate code list.
-- weight: 4
SELECT dx_code, COUNT(*) AS records, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE dx_code IN ('E62', 'E620', 'E621', 'E623', 'E629', 'E420', 'E421', 'E220')
GROUP BY dx_code
ORDER BY dx_code;
