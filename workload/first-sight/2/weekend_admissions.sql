-- Do admissions and their length differ by day of the week?
-- weight: 5
SELECT EXTRACT(DOW FROM admit_date) AS day_of_week, COUNT(*) AS admissions,
       ROUND(AVG(length_of_stay), 2) AS mean_los, ROUND(STDDEV_SAMP(length_of_stay), 2) AS sd_los
FROM encounters
WHERE enc_type = 'IP' AND length_of_stay < 365 AND admit_date BETWEEN '2022-01-01' AND '2025-12-31'
GROUP BY 1
ORDER BY 1;
