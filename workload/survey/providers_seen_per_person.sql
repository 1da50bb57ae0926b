-- How many different providers do people with heart failure see in a year?
-- weight: 3
SELECT yr, COUNT(*) AS people, ROUND(AVG(k), 2) AS mean_providers, PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY k) AS p90 FROM (
  SELECT e.patient_id, EXTRACT(YEAR FROM e.admit_date) AS yr, COUNT(DISTINCT e.provider_id) AS k FROM encounters e
  WHERE e.admit_date BETWEEN '2021-01-01' AND '2025-12-31' AND e.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 304) GROUP BY 1, 2) t GROUP BY yr ORDER BY yr;
