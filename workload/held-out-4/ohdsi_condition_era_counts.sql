-- weight: 2
-- How many eras of diagnosis 304, split by gaps over 90 days, do people have?
WITH occ AS (SELECT DISTINCT patient_id AS person_id, admit_date AS start_date FROM encounters WHERE dx_group = 304),
starts AS (
  SELECT person_id, CASE WHEN start_date - LAG(start_date) OVER (PARTITION BY person_id ORDER BY start_date) <= 90 THEN 0 ELSE 1 END AS is_start FROM occ)
SELECT eras, COUNT(*) AS person_count FROM (SELECT person_id, SUM(is_start) AS eras FROM starts GROUP BY person_id) E
GROUP BY eras ORDER BY eras;
