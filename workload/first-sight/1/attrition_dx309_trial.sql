-- How many patients remain after each eligibility criterion of the group 309 trial?
-- weight: 1
WITH enc AS (
    SELECT patient_id,
           COUNT(*) FILTER (WHERE dx_group = 309) AS n_dx,
           MAX(admit_date) FILTER (WHERE dx_group = 309) - MIN(admit_date) FILTER (WHERE dx_group = 309) AS dx_span,
           MAX(admit_date) AS last_seen,
           BOOL_OR(dx_group IN (412, 304) AND admit_date >= DATE '2024-01-01') AS excluded_dx
    FROM encounters WHERE admit_date <= DATE '2025-12-31' GROUP BY patient_id
), demo AS (
    SELECT patient_id, MAX(birth_year) AS birth_year, MAX(death_date) AS death_date FROM patients GROUP BY patient_id
), flags AS (
    SELECT e.dx_span >= 30 AS confirmed,
           d.death_date IS NULL AND 2025 - d.birth_year BETWEEN 18 AND 85 AS living_adult,
           e.last_seen >= DATE '2025-01-01' AS active,
           NOT e.excluded_dx AS no_exclusion,
           e.patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (3335, 477)) AS treated
    FROM enc e LEFT JOIN demo d ON d.patient_id = e.patient_id
    WHERE e.n_dx > 0
)
SELECT 1 AS step, 'any diagnosis' AS criterion, COUNT(*) AS patients FROM flags
UNION ALL SELECT 2, 'confirmed 30 days apart', COUNT(*) FROM flags WHERE confirmed
UNION ALL SELECT 3, 'alive, 18 to 85', COUNT(*) FROM flags WHERE confirmed AND living_adult
UNION ALL SELECT 4, 'seen in 2025', COUNT(*) FROM flags WHERE confirmed AND living_adult AND active
UNION ALL SELECT 5, 'no excluded diagnosis', COUNT(*) FROM flags WHERE confirmed AND living_adult AND active AND no_exclusion
UNION ALL SELECT 6, 'ever treated', COUNT(*) FROM flags WHERE confirmed AND living_adult AND active AND no_exclusion AND treated
ORDER BY step;
