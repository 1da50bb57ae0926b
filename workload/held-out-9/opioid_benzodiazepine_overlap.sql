-- How many patients each year had overlapping opioid and benzodiazepine supplies?
-- weight: 1
SELECT EXTRACT(YEAR FROM GREATEST(o.start_date, b.start_date)) AS yr, COUNT(DISTINCT o.patient_id) AS patients
FROM medications o
JOIN medications b ON b.patient_id = o.patient_id
 AND b.start_date < o.start_date + o.days_supply AND o.start_date < b.start_date + b.days_supply
WHERE o.drug_id IN (2, 42, 56) AND b.drug_id IN (3, 70, 91)
GROUP BY 1 ORDER BY 1;
