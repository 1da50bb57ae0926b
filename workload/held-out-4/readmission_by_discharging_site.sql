-- weight: 3
-- What share of each hospital's stays in 2022-2024 were followed by another within 30 days of discharge?
WITH stays AS (
  SELECT i.hospital_id, CASE WHEN EXISTS (
    SELECT 1 FROM encounters r WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP'
      AND r.admit_date > i.admit_date + i.length_of_stay AND r.admit_date <= i.admit_date + i.length_of_stay + 30) THEN 1 ELSE 0 END AS readmit
  FROM encounters i WHERE i.enc_type = 'IP' AND i.length_of_stay IS NOT NULL AND i.admit_date BETWEEN '2022-01-01' AND '2024-12-31')
SELECT hospital_id, COUNT(*) AS stays, SUM(readmit) AS readmits, ROUND(100.0 * SUM(readmit) / COUNT(*), 1) AS pct
FROM stays GROUP BY 1 ORDER BY 1;
