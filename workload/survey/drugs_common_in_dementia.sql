-- Which drugs do people fill most after a dementia diagnosis, as a share of the cohort?
-- weight: 4
WITH c AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 78 GROUP BY 1)
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS n, ROUND(COUNT(DISTINCT m.patient_id) * 100.0 / (SELECT COUNT(*) FROM c), 1) AS pct FROM c JOIN medications m ON m.patient_id = c.patient_id AND m.start_date >= c.d GROUP BY m.drug_id ORDER BY n DESC, m.drug_id LIMIT 15;
