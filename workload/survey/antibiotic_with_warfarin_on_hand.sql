-- How many antibiotic fills went to people with a warfarin fill in the 90 days before?
-- weight: 10
SELECT COUNT(*) AS fills, COUNT(DISTINCT a.patient_id) AS people FROM medications a WHERE a.drug_id IN (1031, 2268, 263, 1500)
  AND EXISTS (SELECT 1 FROM medications w WHERE w.patient_id = a.patient_id AND w.drug_id = 1799 AND w.start_date BETWEEN a.start_date - INTERVAL '90 days' AND a.start_date);
