-- weight: 1
-- In each year after first diagnosis 309, how many patients were at risk, died or were censored?
WITH idx AS (SELECT patient_id, MIN(admit_date) AS dt FROM encounters WHERE dx_group = 309 GROUP BY 1),
seen AS (SELECT patient_id, MAX(admit_date) AS last_dt FROM encounters WHERE admit_date <= DATE '2025-12-31' GROUP BY 1),
dead AS (SELECT patient_id, MIN(death_date) AS dod FROM patients WHERE death_date <= DATE '2025-12-31' GROUP BY 1),
fu AS (
  SELECT CAST(FLOOR((COALESCE(dod, last_dt) - dt) / 365.25) AS INTEGER) AS yr, dod
  FROM idx JOIN seen USING (patient_id) LEFT JOIN dead USING (patient_id)
  WHERE dt >= DATE '2012-01-01' AND COALESCE(dod, last_dt) >= dt)
SELECT yr, SUM(COUNT(*)) OVER (ORDER BY yr DESC) AS at_risk, COUNT(dod) AS deaths, COUNT(*) - COUNT(dod) AS censored
FROM fu GROUP BY yr ORDER BY yr;
