-- How many women with a delivery later started a diabetes drug?
-- weight: 10
SELECT COUNT(DISTINCT m.patient_id) FROM medications m
JOIN (SELECT patient_id, MAX(admit_date) AS last_delivery FROM encounters WHERE dx_group = 289 GROUP BY patient_id) d ON d.patient_id = m.patient_id AND m.start_date > d.last_delivery + 42
WHERE m.drug_id IN (3335, 477) AND NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = m.patient_id AND p.sex = 'M');
