-- weight: 5
-- At each site, how many patients have both diagnosis 520 and drug 1714 locally?
SELECT p.hospital_id, COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
WHERE EXISTS (SELECT 1
FROM encounters f
WHERE f.patient_id = p.patient_id AND f.hospital_id = p.hospital_id AND f.dx_group = 520)
AND EXISTS (SELECT 1
FROM medications f
WHERE f.patient_id = p.patient_id AND f.hospital_id = p.hospital_id AND f.drug_id = 1714)
GROUP BY p.hospital_id ORDER BY p.hospital_id;
