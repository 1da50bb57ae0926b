-- weight: 1
-- By year of death, how many decedents had acute care in their last 30 days?
WITH d AS (SELECT patient_id, MAX(death_date) AS died
FROM patients
WHERE death_date BETWEEN DATE '2019-01-01' AND DATE '2025-12-31'
GROUP BY patient_id)
SELECT CAST(EXTRACT(YEAR FROM d.died) AS INTEGER) AS yr, COUNT(DISTINCT d.patient_id) AS decedents, COUNT(DISTINCT e.patient_id) AS with_acute_care
FROM d
LEFT JOIN encounters e ON e.patient_id = d.patient_id AND e.enc_type IN ('ED', 'IP') AND e.admit_date BETWEEN d.died - 30 AND d.died
GROUP BY 1 ORDER BY 1;
