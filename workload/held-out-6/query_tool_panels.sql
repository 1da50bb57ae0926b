-- How many patients have a listed hypertension code and a prescription for drug 7, but no kidney disease?
-- weight: 1
SELECT COUNT(*) AS patient_count
FROM (
    (SELECT patient_id FROM encounters WHERE dx_code IN ('B011', 'B012', 'B013', 'B0110')
     INTERSECT
     SELECT patient_id FROM medications WHERE drug_id = 7)
    EXCEPT
    SELECT patient_id FROM encounters WHERE dx_group = 11
) panels;
