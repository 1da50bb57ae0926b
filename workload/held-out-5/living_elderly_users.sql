-- weight: 5
-- How many people aged 75 or more, with no death recorded anywhere, filled drug 93 in the last 18 months?
SELECT COUNT(DISTINCT m.patient_id) AS n
FROM medications m
JOIN patients p ON p.patient_id = m.patient_id
WHERE m.drug_id = 93 AND m.start_date >= DATE '2026-01-01' - INTERVAL '18 months' AND p.birth_year <= 1950
  AND m.patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL);
