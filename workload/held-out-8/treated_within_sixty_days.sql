-- What share of patients started drug 28 within 60 days of their first group 4 diagnosis, by year?
-- weight: 2
WITH f AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 4 GROUP BY patient_id)
SELECT EXTRACT(YEAR FROM f.dx_date) AS yr, COUNT(DISTINCT f.patient_id) AS diagnosed, COUNT(DISTINCT m.patient_id) AS treated,
       ROUND(100.0 * COUNT(DISTINCT m.patient_id) / COUNT(DISTINCT f.patient_id), 1) AS pct
FROM f LEFT JOIN medications m ON m.patient_id = f.patient_id AND m.drug_id = 28 AND m.start_date BETWEEN f.dx_date AND f.dx_date + 60
GROUP BY 1 ORDER BY 1;
