-- Do weekend admissions have longer stays or higher charges than weekday ones?
SELECT CASE WHEN EXTRACT(DOW FROM admit_date) IN (0, 6) THEN 'weekend' ELSE 'weekday' END AS admitted_on,
       COUNT(*) AS admissions, ROUND(AVG(length_of_stay), 2) AS mean_los, ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE enc_type = 'IP' AND admit_date BETWEEN '2020-01-01' AND '2025-12-31'
GROUP BY 1
ORDER BY 1;
