-- How many people started an NSAID while a warfarin fill was running?
-- weight: 11
SELECT COUNT(DISTINCT w.patient_id) AS n
FROM medications w JOIN medications n USING (patient_id)
WHERE w.drug_id = 1799 AND n.drug_id = 2183
  AND n.start_date >= w.start_date AND n.start_date < w.start_date + COALESCE(w.days_supply, 30);
