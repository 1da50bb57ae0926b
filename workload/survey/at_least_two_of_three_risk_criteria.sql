-- How many people meet at least two of: age 75, hypertension, a diabetes drug?
-- weight: 10
SELECT COUNT(DISTINCT p.patient_id) FROM patients p
WHERE (CASE WHEN p.birth_year <= 1950 THEN 1 ELSE 0 END
     + CASE WHEN p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 98) THEN 1 ELSE 0 END
     + CASE WHEN p.patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (3335, 477)) THEN 1 ELSE 0 END) >= 2;
