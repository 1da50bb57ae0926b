-- How soon after a first diagnosis 520 do patients start drug 1714 or 2951?
WITH dx AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 520 GROUP BY patient_id),
t AS (
  SELECT dx.patient_id, MIN(m.start_date) - dx.dx_date AS wait_days
  FROM dx LEFT JOIN medications m ON m.patient_id = dx.patient_id AND m.drug_id IN (1714, 2951) AND m.start_date >= dx.dx_date
  GROUP BY dx.patient_id, dx.dx_date
)
SELECT COUNT(*) AS diagnosed, COUNT(wait_days) AS treated, COUNT(*) FILTER (WHERE wait_days <= 30) AS within_30d,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY wait_days) AS median_days
FROM t;
