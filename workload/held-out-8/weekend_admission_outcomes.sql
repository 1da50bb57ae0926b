-- Do weekend admissions have longer stays or more 30-day deaths than weekday ones?
-- weight: 1
SELECT CASE WHEN EXTRACT(DOW FROM e.admit_date) IN (0, 6) THEN 'weekend' ELSE 'weekday' END AS day_type, COUNT(*) AS stays,
       ROUND(AVG(e.length_of_stay), 2) AS mean_los, ROUND(CAST(STDDEV_SAMP(e.length_of_stay) AS NUMERIC(18, 6)), 2) AS sd_los,
       SUM(CASE WHEN p.death_date BETWEEN e.admit_date AND e.admit_date + 30 THEN 1 ELSE 0 END) AS deaths_30d
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' GROUP BY 1 ORDER BY 1;
