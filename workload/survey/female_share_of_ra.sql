-- What percentage of people with rheumatoid arthritis is female, and what percentage over 65?
-- weight: 12
SELECT COUNT(*) AS n, ROUND(100 * AVG(f), 1) AS pct_female, ROUND(100 * AVG(senior), 1) AS pct_over_65 FROM (
  SELECT patient_id, MAX(CASE WHEN sex = 'F' THEN 1 ELSE 0 END) AS f, MAX(CASE WHEN birth_year < 1960 THEN 1 ELSE 0 END) AS senior FROM patients
  WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 83 GROUP BY patient_id HAVING COUNT(*) >= 2) GROUP BY patient_id) t;
