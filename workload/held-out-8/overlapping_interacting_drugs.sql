-- How many patients had overlapping supplies of drugs 7 and 14, by year?
-- weight: 1
SELECT EXTRACT(YEAR FROM GREATEST(a.start_date, b.start_date)) AS yr, COUNT(DISTINCT a.patient_id) AS patients
FROM medications a JOIN medications b ON a.patient_id = b.patient_id
WHERE a.drug_id = 7 AND b.drug_id = 14 AND a.start_date < b.start_date + b.days_supply AND b.start_date < a.start_date + a.days_supply
GROUP BY 1 ORDER BY 1;
