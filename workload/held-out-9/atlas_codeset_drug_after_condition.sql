-- How many people with a condition in the concept set start a drug in the drug concept set within 60 days, by index year?
-- weight: 1
WITH codesets AS (
  SELECT 0 AS codeset_id, 3 AS concept_id UNION ALL SELECT 0, 11 UNION ALL SELECT 1, 21 UNION ALL SELECT 1, 77
), events AS (
  SELECT co.patient_id AS person_id, MIN(co.admit_date) AS index_date
  FROM encounters co JOIN codesets cs ON co.dx_group = cs.concept_id AND cs.codeset_id = 0
  GROUP BY co.patient_id
)
SELECT CAST(EXTRACT(YEAR FROM E.index_date) AS INTEGER) AS index_year, COUNT(DISTINCT E.person_id) AS person_count
FROM events E
JOIN (SELECT de.* FROM medications de JOIN codesets cs ON de.drug_id = cs.concept_id AND cs.codeset_id = 1) A
  ON A.patient_id = E.person_id AND A.start_date >= E.index_date AND A.start_date <= (E.index_date + 60 * INTERVAL '1 day')
GROUP BY CAST(EXTRACT(YEAR FROM E.index_date) AS INTEGER)
ORDER BY index_year;
