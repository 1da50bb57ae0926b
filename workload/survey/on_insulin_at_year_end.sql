-- How many people had insulin on hand on 31 December 2024?
-- weight: 12
SELECT COUNT(DISTINCT patient_id) FROM medications
WHERE drug_id = 477 AND DATE '2024-12-31' BETWEEN start_date AND start_date + days_supply - 1;
