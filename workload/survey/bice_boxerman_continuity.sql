-- What is the mean continuity index of people with three or more clinic visits since 2023?
-- weight: 3
SELECT COUNT(*) AS people, ROUND(AVG(coc), 3) AS mean_coc FROM (
  SELECT patient_id, (SUM(n * n) - SUM(n)) * 1.0 / (SUM(n) * (SUM(n) - 1)) AS coc FROM (
    SELECT patient_id, provider_id, COUNT(*) AS n FROM encounters WHERE enc_type = 'AV' AND admit_date >= '2023-01-01' AND provider_id > 0 GROUP BY 1, 2) a GROUP BY patient_id HAVING SUM(n) >= 3) b;
