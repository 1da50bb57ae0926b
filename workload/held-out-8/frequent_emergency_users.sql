-- How are 2025 emergency patients and their visits spread over visit-frequency bands?
-- weight: 2
WITH u AS (SELECT patient_id, COUNT(*) AS n FROM encounters
  WHERE enc_type = 'ED' AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' GROUP BY patient_id)
SELECT CASE WHEN n = 1 THEN '1' WHEN n <= 3 THEN '2-3' ELSE '4+' END AS band, COUNT(*) AS patients, SUM(n) AS visits
FROM u GROUP BY 1 ORDER BY 1;
