-- What is each hospital's 30-day all-cause readmission rate for 2024?
-- weight: 5
WITH idx AS (
  SELECT e.hospital_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters r WHERE r.patient_id = e.patient_id AND r.enc_type = 'IP'
                           AND r.admit_date > e.admit_date + e.length_of_stay AND r.admit_date <= e.admit_date + e.length_of_stay + 30) THEN 1 ELSE 0 END AS readmit
  FROM encounters e WHERE e.enc_type = 'IP' AND e.length_of_stay IS NOT NULL AND e.admit_date BETWEEN '2024-01-01' AND '2024-12-31')
SELECT hospital_id, COUNT(*) AS discharges, SUM(readmit) AS readmits, ROUND(AVG(readmit) * 100, 1) AS rate FROM idx GROUP BY hospital_id ORDER BY hospital_id;
