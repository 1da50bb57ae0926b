-- weight: 2
-- How many patients had two or more flare days of condition 309 since 2024 (acute visit, or clinic visit with a short course)?
WITH flares AS (SELECT patient_id, admit_date
FROM encounters
WHERE dx_group = 309 AND enc_type IN ('ED', 'IP')
UNION SELECT e.patient_id, e.admit_date
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND ABS(m.start_date - e.admit_date) <= 7
WHERE e.dx_group = 309 AND e.enc_type = 'AV' AND m.drug_id IN (3335, 477) AND m.days_supply <= 14)
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM flares
WHERE admit_date >= DATE '2024-01-01'
GROUP BY patient_id
HAVING COUNT(*) >= 2) t;
