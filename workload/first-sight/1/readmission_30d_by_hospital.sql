-- What was each hospital's 30-day readmission rate, to any hospital, for 2024 discharges?
-- weight: 2
WITH discharges AS (
    SELECT DISTINCT patient_id, hospital_id, encounter_id, admit_date + length_of_stay AS discharge_date
    FROM encounters
    WHERE enc_type = 'IP' AND admit_date + length_of_stay BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
), flagged AS (
    SELECT d.hospital_id,
           CASE WHEN EXISTS (SELECT 1 FROM encounters r
                             WHERE r.patient_id = d.patient_id AND r.enc_type = 'IP'
                               AND r.admit_date BETWEEN d.discharge_date + 1 AND d.discharge_date + 30)
                THEN 1 ELSE 0 END AS readmitted
    FROM discharges d
)
SELECT hospital_id, COUNT(*) AS discharges, SUM(readmitted) AS readmissions, ROUND(100.0 * AVG(readmitted), 1) AS pct
FROM flagged
GROUP BY hospital_id
ORDER BY hospital_id;
