-- How many candidates remain after each criterion of a heart failure trial?
-- weight: 1
WITH hf AS (
    SELECT patient_id, MAX(admit_date) AS last_hf,
           MAX(CASE WHEN enc_type IN ('IP', 'ED') THEN 1 ELSE 0 END) AS acute
    FROM encounters
    WHERE dx_group = 5 AND admit_date BETWEEN DATE '2023-07-01' AND DATE '2026-06-30'
    GROUP BY patient_id
), person AS (
    SELECT patient_id, MAX(birth_year) AS birth_year, MIN(death_date) AS death_date
    FROM patients GROUP BY patient_id
), step2 AS (
    SELECT hf.* FROM hf JOIN person p ON p.patient_id = hf.patient_id
    WHERE 2026 - p.birth_year BETWEEN 40 AND 85 AND p.death_date IS NULL
), step3 AS (
    SELECT * FROM step2 WHERE acute = 1
), step4 AS (
    SELECT * FROM step3 s
    WHERE NOT EXISTS (SELECT 1 FROM encounters e
                      WHERE e.patient_id = s.patient_id
                        AND (e.dx_group = 11 OR e.dx_group BETWEEN 40 AND 47)
                        AND e.admit_date BETWEEN s.last_hf - 730 AND s.last_hf)
), step5 AS (
    SELECT * FROM step4
    WHERE patient_id NOT IN (SELECT patient_id FROM medications
                             WHERE drug_id IN (35, 70) AND start_date >= DATE '2025-07-01')
)
SELECT 1 AS step, 'heart failure in three years' AS criterion, COUNT(*) AS remaining FROM hf
UNION ALL SELECT 2, 'alive and aged 40 to 85', COUNT(*) FROM step2
UNION ALL SELECT 3, 'acute episode', COUNT(*) FROM step3
UNION ALL SELECT 4, 'no kidney disease or cancer', COUNT(*) FROM step4
UNION ALL SELECT 5, 'no prohibited drug', COUNT(*) FROM step5
ORDER BY step;
