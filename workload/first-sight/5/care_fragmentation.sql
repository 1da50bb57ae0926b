-- How many hospitals did patients use in 2023-2025, and how does utilisation vary with that?
SELECT LEAST(sites, 4) AS hospitals_used, COUNT(*) AS patients, ROUND(AVG(visits), 1) AS mean_visits, ROUND(AVG(ed), 2) AS mean_ed
FROM (SELECT patient_id, COUNT(DISTINCT hospital_id) AS sites, COUNT(*) AS visits,
             SUM(CASE WHEN enc_type = 'ED' THEN 1 ELSE 0 END) AS ed
      FROM encounters
      WHERE admit_date BETWEEN '2023-01-01' AND '2025-12-31' AND patient_id NOT IN (0, -1, 999999999)
      GROUP BY patient_id) u
GROUP BY 1
ORDER BY 1;
