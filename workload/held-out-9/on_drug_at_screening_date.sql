-- How many hypertension patients at the five candidate sites had a supply of the background drug on the screening date?
-- weight: 2
SELECT m.hospital_id, COUNT(DISTINCT m.patient_id) AS on_drug
FROM medications m
WHERE m.drug_id = 7 AND m.hospital_id IN (1, 2, 3, 5, 8)
  AND DATE '2026-10-01' BETWEEN m.start_date AND m.start_date + COALESCE(m.days_supply, 30)
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.dx_group = 1 AND e.admit_date <= DATE '2026-10-01')
GROUP BY m.hospital_id
ORDER BY m.hospital_id;
