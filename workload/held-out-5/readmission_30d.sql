-- weight: 2
-- The rate of readmission anywhere within 30 days of a 2024 discharge, by discharging hospital.
WITH idx AS (
  SELECT DISTINCT patient_id, hospital_id, admit_date + length_of_stay AS discharged
  FROM encounters
  WHERE enc_type = 'IP' AND admit_date + length_of_stay BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
), flagged AS (
  SELECT hospital_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters r WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP'
                           AND r.admit_date > i.discharged AND r.admit_date <= i.discharged + 30) THEN 1 ELSE 0 END AS readmit
  FROM idx i
)
SELECT hospital_id, COUNT(*) AS discharges, SUM(readmit) AS readmissions, ROUND(CAST(100.0 * SUM(readmit) / COUNT(*) AS NUMERIC(24, 10)), 1) AS pct
FROM flagged
GROUP BY hospital_id
ORDER BY hospital_id;
