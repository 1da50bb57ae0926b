-- weight: 2
-- Incidence of group 186 per 1,000 observed person-years in 2022-2024, by sex.
WITH op AS (
  SELECT patient_id, GREATEST(MIN(admit_date) + 365, DATE '2022-01-01') AS tar_start, LEAST(MAX(admit_date), DATE '2024-12-31') AS tar_end
  FROM encounters GROUP BY patient_id
), outcome AS (
  SELECT patient_id, MIN(admit_date) AS outcome_date FROM encounters WHERE dx_group = 186 GROUP BY patient_id
), tar AS (
  SELECT op.patient_id, CASE WHEN o.outcome_date <= tar_end THEN 1 ELSE 0 END AS is_case,
         CASE WHEN o.outcome_date <= tar_end THEN o.outcome_date ELSE tar_end END - tar_start + 1 AS days_at_risk
  FROM op LEFT JOIN outcome o ON o.patient_id = op.patient_id
  WHERE tar_start <= tar_end AND (o.outcome_date IS NULL OR o.outcome_date >= tar_start)
)
SELECT p.gender, COUNT(*) AS persons_at_risk, SUM(is_case) AS cases, ROUND(CAST(SUM(days_at_risk) / 365.25 AS NUMERIC(24, 10)), 1) AS person_years,
       ROUND(CAST(365250.0 * SUM(is_case) / NULLIF(SUM(days_at_risk), 0) AS NUMERIC(24, 10)), 2) AS rate_per_1000_py
FROM tar
JOIN (SELECT patient_id, MIN(sex) AS gender FROM patients GROUP BY patient_id) p ON p.patient_id = tar.patient_id
GROUP BY p.gender
ORDER BY p.gender;
