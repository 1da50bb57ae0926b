-- weight: 3
-- How many patients held drugs 861 and 3335 at the same time?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM medications a JOIN medications b ON a.patient_id = b.patient_id
WHERE a.drug_id = 861 AND b.drug_id = 3335
AND a.start_date < b.start_date + COALESCE(b.days_supply, 30) AND b.start_date < a.start_date + COALESCE(a.days_supply, 30);
