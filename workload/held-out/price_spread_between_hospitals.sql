-- For the commonest admissions, how far apart are the hospitals' mean charges?
-- weight: 3
SELECT dx_group, COUNT(*) AS hospitals, ROUND(MIN(mean_charge)) AS lowest, ROUND(MAX(mean_charge)) AS highest FROM (
  SELECT dx_group, hospital_id, AVG(charge) AS mean_charge, COUNT(*) AS n FROM encounters WHERE enc_type = 'IP' AND charge > 0 GROUP BY 1, 2 HAVING COUNT(*) >= 11) h GROUP BY dx_group ORDER BY SUM(n) DESC, dx_group LIMIT 10;
