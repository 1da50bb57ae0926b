-- Stay and 30-day mortality for weekend versus weekday admissions.
-- weight: 1
SELECT CASE WHEN EXTRACT(DOW FROM e.admit_date) IN (0, 6) THEN 'weekend' ELSE 'weekday' END AS admitted,
       COUNT(*) AS admissions, ROUND(AVG(e.length_of_stay), 2) AS mean_los,
       SUM(CASE WHEN p.death_date BETWEEN e.admit_date AND e.admit_date + 30 THEN 1 ELSE 0 END) AS deaths_30d
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' AND e.admit_date >= DATE '2021-01-01'
GROUP BY 1
ORDER BY 1;
