-- Which different drug do patients take first in the year after starting drug 861?
-- weight: 2
WITH s AS (
  SELECT patient_id, MIN(start_date) AS started FROM medications WHERE drug_id = 861 GROUP BY patient_id
), nxt AS (
  SELECT m.drug_id, m.start_date - s.started AS days,
         ROW_NUMBER() OVER (PARTITION BY m.patient_id ORDER BY m.start_date, m.drug_id) AS rn
  FROM s JOIN medications m ON m.patient_id = s.patient_id
  WHERE m.drug_id <> 861 AND m.start_date > s.started AND m.start_date <= s.started + 365
)
SELECT drug_id, COUNT(*) AS patients, ROUND(AVG(days), 1) AS mean_days
FROM nxt WHERE rn = 1
GROUP BY drug_id
ORDER BY patients DESC, drug_id
LIMIT 10;
