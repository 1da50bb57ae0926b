-- weight: 1
-- A yearly life table from 90 days after a first group 520 diagnosis, for patients treated and not treated by then.
WITH dx AS (
  SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 520 GROUP BY patient_id
), last_contact AS (
  SELECT patient_id, MAX(dt) AS last_date
  FROM (SELECT patient_id, admit_date AS dt FROM encounters UNION ALL SELECT patient_id, start_date FROM medications) c
  WHERE dt <= DATE '2025-12-31' GROUP BY patient_id
), death AS (
  SELECT patient_id, MIN(death_date) AS dod FROM patients WHERE death_date BETWEEN DATE '2010-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), fu AS (
  SELECT CASE WHEN EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = dx.patient_id AND m.drug_id IN (1714, 2951)
                           AND m.start_date BETWEEN dx.dx_date AND dx.dx_date + 90) THEN 'treated' ELSE 'untreated' END AS arm,
         COALESCE(d.dod, l.last_date) - (dx.dx_date + 90) AS fu_days, d.dod
  FROM dx JOIN last_contact l ON l.patient_id = dx.patient_id LEFT JOIN death d ON d.patient_id = dx.patient_id
  WHERE dx.dx_date BETWEEN DATE '2015-01-01' AND DATE '2023-12-31'
), yearly AS (
  SELECT arm, CAST(FLOOR(fu_days / 365.25) AS INTEGER) AS fu_year, COUNT(*) AS leaving, COUNT(dod) AS deaths
  FROM fu WHERE fu_days > 0 GROUP BY 1, 2
), risk AS (
  SELECT yearly.*, SUM(leaving) OVER (PARTITION BY arm ORDER BY fu_year DESC) AS at_risk FROM yearly
)
SELECT arm, fu_year, at_risk, deaths, leaving - deaths AS censored, ROUND(CAST(1 - deaths / (at_risk - 0.5 * (leaving - deaths)) AS NUMERIC(24, 10)), 4) AS interval_survival
FROM risk
ORDER BY arm, fu_year;
