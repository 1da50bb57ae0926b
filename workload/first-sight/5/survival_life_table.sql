-- Life table: numbers at risk and deaths in each year after a first diagnosis 520.
WITH idx AS (
  SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 520 GROUP BY patient_id
), fu AS (
  SELECT i.patient_id, LEAST(COALESCE(MIN(p.death_date), DATE '2025-12-31'), DATE '2025-12-31') - i.t0 AS fu_days,
         CASE WHEN MIN(p.death_date) <= DATE '2025-12-31' THEN 1 ELSE 0 END AS died
  FROM idx i JOIN patients p ON p.patient_id = i.patient_id
  WHERE i.t0 >= DATE '2016-01-01'
  GROUP BY i.patient_id, i.t0
), yearly AS (
  SELECT FLOOR(fu_days / 365.25) AS fu_year, COUNT(*) AS leaving, SUM(died) AS deaths FROM fu WHERE fu_days >= 0 GROUP BY 1
)
SELECT fu_year, SUM(leaving) OVER (ORDER BY fu_year DESC) AS at_risk, deaths, leaving - deaths AS censored
FROM yearly
ORDER BY fu_year;
