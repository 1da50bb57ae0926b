-- Group 515 cases of 2024 matched one to one with controls on sex and birth year: pairs by earlier use of drug 861.
-- weight: 1
WITH person AS (
    SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS birth_year FROM patients GROUP BY patient_id
), status AS (
    SELECT patient_id, MIN(CASE WHEN dx_group = 515 THEN admit_date END) AS onset FROM encounters
    GROUP BY patient_id HAVING MAX(CASE WHEN EXTRACT(YEAR FROM admit_date) = 2024 THEN 1 ELSE 0 END) = 1
), pool AS (
    SELECT p.sex, p.birth_year, s.onset IS NOT NULL AS is_case, CASE WHEN x.patient_id IS NULL THEN 0 ELSE 1 END AS exposed,
           ROW_NUMBER() OVER (PARTITION BY p.sex, p.birth_year, s.onset IS NOT NULL ORDER BY p.patient_id) AS k
    FROM person p JOIN status s ON s.patient_id = p.patient_id
    LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 861 AND start_date < DATE '2024-01-01') x ON x.patient_id = p.patient_id
    WHERE s.onset IS NULL OR EXTRACT(YEAR FROM s.onset) = 2024
)
SELECT a.exposed AS case_exposed, b.exposed AS control_exposed, COUNT(*) AS pairs
FROM pool a JOIN pool b ON b.sex = a.sex AND b.birth_year = a.birth_year AND b.k = a.k
WHERE a.is_case AND NOT b.is_case
GROUP BY 1, 2 ORDER BY 1, 2;
