-- How many patients had overlapping supplies of drug 7 and drug 14 or 21?
-- weight: 1
SELECT b.drug_id AS interacting_drug, COUNT(DISTINCT a.patient_id) AS patients
FROM medications a
JOIN medications b ON b.patient_id = a.patient_id
 AND b.start_date < a.start_date + a.days_supply
 AND a.start_date < b.start_date + b.days_supply
WHERE a.drug_id = 7 AND b.drug_id IN (14, 21)
GROUP BY b.drug_id
ORDER BY b.drug_id;
