-- Cohort count: first exposure to a drug concept set in 2020 to 2024, aged 18 or over at entry.
-- weight: 4
WITH codesets AS (
    SELECT 0 AS codeset_id, 93 AS concept_id UNION ALL SELECT 0, 1330 UNION ALL SELECT 0, 178
), primary_events AS (
    SELECT e.person_id, e.start_date
    FROM (SELECT de.patient_id AS person_id, de.start_date,
                 ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date) AS ordinal
          FROM medications de JOIN codesets cs ON de.drug_id = cs.concept_id AND cs.codeset_id = 0) e
    WHERE e.ordinal = 1
)
SELECT COUNT(DISTINCT pe.person_id) AS person_count
FROM primary_events pe JOIN patients p ON p.patient_id = pe.person_id
WHERE pe.start_date BETWEEN DATE '2020-01-01' AND DATE '2024-12-31'
  AND EXTRACT(YEAR FROM pe.start_date) - p.birth_year >= 18;
