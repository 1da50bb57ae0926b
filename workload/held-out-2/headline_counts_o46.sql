-- Headline counts for a grant: all registered patients, those with O46.x, and those of them on drug 3420.
-- weight: 4
SELECT (SELECT COUNT(DISTINCT patient_id) FROM patients) AS registered,
       (SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code LIKE 'O46%') AS diagnosed,
       (SELECT COUNT(DISTINCT patient_id) FROM medications
        WHERE drug_id = 3420 AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'O46%')) AS treated;
