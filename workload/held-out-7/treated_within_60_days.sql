-- What share of patients first diagnosed with group 2 start drug 14 within 60 days, by year?
-- weight: 2
WITH idx AS (
  SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 2 GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM i.index_date) AS index_year,
       COUNT(DISTINCT i.patient_id) AS diagnosed,
       COUNT(DISTINCT m.patient_id) AS treated,
       ROUND(100.0 * COUNT(DISTINCT m.patient_id) / COUNT(DISTINCT i.patient_id), 1) AS pct_treated
FROM idx i
LEFT JOIN medications m
  ON m.patient_id = i.patient_id AND m.drug_id = 14
 AND m.start_date BETWEEN i.index_date AND i.index_date + 60
GROUP BY 1
ORDER BY 1;
