-- Rate of ED visits or admissions for group 4 in the year after starting drug 14 versus drug 21.
-- weight: 1
WITH starts AS (
  SELECT patient_id, drug_id, start_date,
         ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
  FROM medications WHERE drug_id IN (14, 21)
), fu AS (
  SELECT s.patient_id, s.drug_id, s.start_date, MIN(e.admit_date) AS event_date
  FROM starts s
  LEFT JOIN encounters e ON e.patient_id = s.patient_id AND e.dx_group = 4 AND e.enc_type IN ('ED', 'IP')
   AND e.admit_date > s.start_date AND e.admit_date <= s.start_date + 365
  WHERE s.rn = 1 AND s.start_date BETWEEN DATE '2018-01-01' AND DATE '2025-12-31'
  GROUP BY s.patient_id, s.drug_id, s.start_date
)
SELECT drug_id, COUNT(*) AS initiators, COUNT(event_date) AS events,
       ROUND(SUM(COALESCE(event_date - start_date, 365)) / 365.25, 1) AS person_years,
       ROUND(365250.0 * COUNT(event_date) / SUM(COALESCE(event_date - start_date, 365)), 1) AS rate_per_1000_py
FROM fu
GROUP BY drug_id
ORDER BY drug_id;
