-- How many people refilled a loop diuretic within 60 days?
-- weight: 11
SELECT COUNT(DISTINCT m1.patient_id) FROM medications m1, medications m2
WHERE m1.patient_id = m2.patient_id AND m1.drug_id = m2.drug_id AND m1.drug_id = 3420 AND m2.start_date > m1.start_date AND m2.start_date <= m1.start_date + 60;
