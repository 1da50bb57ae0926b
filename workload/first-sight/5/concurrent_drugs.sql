-- How many patients had overlapping supplies of drugs 861 and 3335?
SELECT COUNT(DISTINCT a.patient_id) AS patients
FROM medications a, medications b
WHERE a.patient_id = b.patient_id AND a.drug_id = 861 AND b.drug_id = 3335
  AND a.start_date < b.start_date + COALESCE(b.days_supply, 30)
  AND b.start_date < a.start_date + COALESCE(a.days_supply, 30);
