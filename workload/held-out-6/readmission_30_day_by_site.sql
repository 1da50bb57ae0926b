-- What was each hospital's 30-day all-cause readmission rate for 2023 to 2025 admissions?
-- weight: 3
WITH index_stays AS (
    SELECT patient_id, hospital_id, admit_date + length_of_stay AS discharge_date
    FROM encounters
    WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL
      AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31'
), flagged AS (
    SELECT i.hospital_id,
           CASE WHEN EXISTS (
               SELECT 1 FROM encounters r
               WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP'
                 AND r.admit_date > i.discharge_date
                 AND r.admit_date <= i.discharge_date + 30
           ) THEN 1 ELSE 0 END AS readmitted
    FROM index_stays i
)
SELECT hospital_id, COUNT(*) AS discharges, SUM(readmitted) AS readmissions,
       ROUND(100.0 * SUM(readmitted) / COUNT(*), 1) AS rate_pct
FROM flagged
GROUP BY hospital_id
ORDER BY hospital_id;
