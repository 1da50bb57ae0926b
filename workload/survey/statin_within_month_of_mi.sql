-- How many people filled a statin within 30 days of a myocardial infarction?
-- weight: 14
SELECT COUNT(DISTINCT e.patient_id)
FROM encounters e
JOIN medications m ON m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + INTERVAL '30 days'
WHERE e.dx_group = 299 AND m.drug_id IN (1714, 2951);
