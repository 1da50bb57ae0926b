-- What share of 2025 inpatient stays were followed by a readmission anywhere within 30 days of discharge, by hospital?
-- weight: 3
WITH idx AS (
  SELECT a.hospital_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters r WHERE r.patient_id = a.patient_id AND r.enc_type = 'IP'
                AND r.admit_date > a.admit_date + a.length_of_stay
                AND r.admit_date <= a.admit_date + a.length_of_stay + 30) THEN 1 ELSE 0 END AS readmit
  FROM encounters a
  WHERE a.enc_type = 'IP' AND a.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31')
SELECT hospital_id, COUNT(*) AS stays, SUM(readmit) AS readmissions, ROUND(100.0 * SUM(readmit) / COUNT(*), 1) AS pct
FROM idx GROUP BY hospital_id ORDER BY hospital_id;
