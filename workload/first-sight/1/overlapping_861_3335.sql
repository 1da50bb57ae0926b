-- How many patients had overlapping supplies of drugs 861 and 3335, and for how long, by year?
-- weight: 2
SELECT EXTRACT(YEAR FROM GREATEST(a.start_date, b.start_date)) AS yr,
       COUNT(DISTINCT a.patient_id) AS patients,
       ROUND(AVG(LEAST(a.start_date + a.days_supply, b.start_date + b.days_supply)
                 - GREATEST(a.start_date, b.start_date)), 1) AS mean_overlap_days
FROM medications a
JOIN medications b ON b.patient_id = a.patient_id
                  AND a.start_date < b.start_date + b.days_supply
                  AND b.start_date < a.start_date + a.days_supply
WHERE a.drug_id = 861 AND b.drug_id = 3335
GROUP BY 1
ORDER BY 1;
