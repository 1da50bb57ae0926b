-- Screening funnel: group 520 since 2023, then aged 18 to 80, then treated, then not admitted in 2025.
-- weight: 4
WITH dx AS (
    SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 520 AND admit_date >= DATE '2023-01-01'
), aged AS (
    SELECT patient_id FROM dx WHERE patient_id IN (SELECT patient_id FROM patients WHERE birth_year BETWEEN 1945 AND 2007)
), treated AS (
    SELECT patient_id FROM aged WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (1714, 2951))
), stable AS (
    SELECT patient_id FROM treated t
    WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = t.patient_id AND e.enc_type = 'IP' AND EXTRACT(YEAR FROM e.admit_date) = 2025)
)
SELECT 1 AS step, 'diagnosed' AS criterion, COUNT(*) AS n FROM dx
UNION ALL SELECT 2, 'aged 18-80', COUNT(*) FROM aged
UNION ALL SELECT 3, 'treated', COUNT(*) FROM treated
UNION ALL SELECT 4, 'not admitted', COUNT(*) FROM stable
ORDER BY step;
