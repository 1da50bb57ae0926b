-- Thirty-day all-cause readmission rate to any hospital, by discharging hospital, for 2024-2025 admissions.
-- weight: 3
WITH idx AS (
  SELECT patient_id, hospital_id, encounter_id, admit_date + length_of_stay AS discharge_date
  FROM encounters
  WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
), flagged AS (
  SELECT i.hospital_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters r
                           WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP'
                             AND r.admit_date > i.discharge_date
                             AND r.admit_date <= i.discharge_date + 30) THEN 1 ELSE 0 END AS readmit
  FROM idx i
)
SELECT hospital_id, COUNT(*) AS discharges, SUM(readmit) AS readmissions,
       ROUND(100.0 * SUM(readmit) / COUNT(*), 1) AS readmit_pct
FROM flagged
GROUP BY hospital_id
ORDER BY hospital_id;
