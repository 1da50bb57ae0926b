-- How many people with asthma have a controller ratio of at least a half?
-- weight: 3
WITH u AS (
  SELECT patient_id, COUNT(*) FILTER (WHERE drug_id = 1330) AS controller, COUNT(*) AS total
  FROM medications m WHERE drug_id IN (93, 1330) AND start_date >= '2022-01-01'
   AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.dx_group = 201) GROUP BY patient_id)
SELECT COUNT(*) AS denominator, COUNT(*) FILTER (WHERE controller::numeric / NULLIF(total, 0) >= 0.5) AS numerator FROM u;
