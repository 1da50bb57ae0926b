-- Which diagnosis is most often a person's most frequent one?
-- weight: 3
SELECT dx_group, COUNT(*) AS people FROM (SELECT patient_id, dx_group, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY COUNT(*) DESC, dx_group) AS rn FROM encounters GROUP BY patient_id, dx_group HAVING COUNT(*) >= 3) t WHERE rn = 1 GROUP BY dx_group ORDER BY people DESC, dx_group LIMIT 10;
