-- Which diagnoses grew most from 2019 to 2024?
-- weight: 3
SELECT dx_group, n2019, n2024, ROUND(n2024::numeric / n2019, 2) AS ratio FROM (
  SELECT dx_group, SUM(CASE WHEN EXTRACT(YEAR FROM admit_date) = 2019 THEN 1 ELSE 0 END) AS n2019, SUM(CASE WHEN EXTRACT(YEAR FROM admit_date) = 2024 THEN 1 ELSE 0 END) AS n2024 FROM encounters GROUP BY dx_group) t
WHERE n2019 >= 30 ORDER BY ratio DESC, dx_group LIMIT 10;
