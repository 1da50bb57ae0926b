-- How many COPD clinic visits had an antibiotic within five days, by year?
-- weight: 11
SELECT DATE_TRUNC('year', e.admit_date)::date AS yr, COUNT(DISTINCT e.encounter_id) AS flares, COUNT(DISTINCT e.patient_id) AS people
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date - 5 AND e.admit_date + 5
WHERE e.dx_group = 196 AND e.enc_type = 'AV' AND m.drug_id IN (1031, 2268, 1415) GROUP BY 1 ORDER BY 1;
