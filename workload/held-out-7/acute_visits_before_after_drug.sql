-- ED visits and admissions in the 180 days before and after a first fill of drug 35.
-- weight: 1
WITH idx AS (
  SELECT patient_id, MIN(start_date) AS index_date FROM medications WHERE drug_id = 35 GROUP BY patient_id
)
SELECT e.enc_type,
       SUM(CASE WHEN e.admit_date < i.index_date THEN 1 ELSE 0 END) AS before_start,
       SUM(CASE WHEN e.admit_date > i.index_date THEN 1 ELSE 0 END) AS after_start
FROM idx i
JOIN encounters e ON e.patient_id = i.patient_id
WHERE e.enc_type IN ('ED', 'IP') AND ABS(e.admit_date - i.index_date) <= 180
GROUP BY e.enc_type
ORDER BY e.enc_type;
