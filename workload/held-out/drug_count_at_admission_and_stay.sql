-- Do people who filled more drugs in the 90 days before admission stay longer?
-- weight: 3
SELECT CASE WHEN k = 0 THEN '0' WHEN k < 3 THEN '1-2' ELSE '3+' END AS drugs, COUNT(*) AS stays, AVG(length_of_stay) AS mean_los FROM (
  SELECT e.length_of_stay, (SELECT COUNT(DISTINCT m.drug_id) FROM medications m WHERE m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date - 90 AND e.admit_date - 1) AS k
  FROM encounters e WHERE e.enc_type = 'IP' AND e.admit_date >= '2024-01-01') t GROUP BY 1 ORDER BY 1;
