-- How many decedents had an admission or ED visit in their last 30 days, by year of death?
WITH dead AS (
  SELECT patient_id, MAX(death_date) AS dod FROM patients
  WHERE death_date BETWEEN '2018-01-01' AND '2025-12-31' GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM d.dod) AS yr, COUNT(DISTINCT d.patient_id) AS decedents,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'IP' THEN d.patient_id END) AS admitted,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'ED' THEN d.patient_id END) AS ed_visit
FROM dead d
LEFT JOIN encounters e ON e.patient_id = d.patient_id AND e.admit_date BETWEEN d.dod - 30 AND d.dod
GROUP BY 1
ORDER BY 1;
