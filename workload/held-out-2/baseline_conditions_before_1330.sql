-- The 20 most common diagnosis groups in the year before the first fill of drug 1330.
-- weight: 3
WITH cohort AS (
    SELECT patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 1330 GROUP BY patient_id
)
SELECT co.dx_group, COUNT(DISTINCT c.subject_id) AS sum_value,
       ROUND(100.0 * COUNT(DISTINCT c.subject_id) / (SELECT COUNT(*) FROM cohort), 1) AS pct
FROM cohort c JOIN encounters co ON co.patient_id = c.subject_id
WHERE co.admit_date >= c.cohort_start_date - 365 AND co.admit_date < c.cohort_start_date
GROUP BY co.dx_group
ORDER BY sum_value DESC, co.dx_group
LIMIT 20;
