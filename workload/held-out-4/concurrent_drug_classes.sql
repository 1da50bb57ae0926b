-- weight: 3
-- How many patients had overlapping supplies of the drugs for diagnoses 98 and 309?
SELECT COUNT(DISTINCT a.patient_id) AS n
FROM medications a JOIN medications b ON a.patient_id = b.patient_id
WHERE a.drug_id IN (861, 2098) AND b.drug_id IN (3335, 477)
  AND a.start_date < b.start_date + COALESCE(b.days_supply, 30) AND b.start_date < a.start_date + COALESCE(a.days_supply, 30);
