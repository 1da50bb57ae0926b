-- What is the actuarial survival, year by year, after a first group 309 diagnosis?
-- weight: 1
WITH history AS (
  SELECT patient_id, MIN(CASE WHEN dx_group = 309 THEN admit_date END) AS dx_date, MAX(admit_date) AS last_seen
  FROM encounters WHERE admit_date BETWEEN DATE '2011-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
), vital AS (
  SELECT patient_id, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
), exits AS (
  SELECT FLOOR((COALESCE(v.death_date, h.last_seen) - h.dx_date) / 365.0) AS follow_year,
         CASE WHEN v.death_date IS NULL THEN 0 ELSE 1 END AS died
  FROM history h JOIN vital v ON v.patient_id = h.patient_id
  WHERE h.dx_date IS NOT NULL AND (v.death_date IS NULL OR v.death_date BETWEEN h.dx_date AND DATE '2025-12-31')
), life AS (
  SELECT follow_year, SUM(died) AS deaths, COUNT(*) - SUM(died) AS censored,
         SUM(COUNT(*)) OVER (ORDER BY follow_year DESC) AS at_risk
  FROM exits GROUP BY follow_year
)
SELECT follow_year, at_risk, deaths, censored,
       ROUND(CAST(EXP(SUM(LN(1 - deaths / (at_risk - censored / 2.0))) OVER (ORDER BY follow_year)) AS NUMERIC), 3) AS survival
FROM life
WHERE follow_year < 8
ORDER BY follow_year;
