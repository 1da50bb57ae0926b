-- weight: 2
-- In the year after a first fill of drug 861, how many patients refill it, move to drug 2098, or do neither?
WITH starters AS (
  SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 861 GROUP BY patient_id
), next_steps AS (
  SELECT s.t0,
         (SELECT COUNT(*) FROM medications m WHERE m.patient_id = s.patient_id AND m.drug_id = 861
           AND m.start_date > s.t0 AND m.start_date <= s.t0 + 365) AS refills,
         (SELECT MIN(m.start_date) FROM medications m WHERE m.patient_id = s.patient_id AND m.drug_id = 2098) AS other_start
  FROM starters s
  WHERE s.t0 BETWEEN DATE '2020-01-01' AND DATE '2024-12-31'
)
SELECT CASE WHEN other_start <= t0 + 365 THEN 'switched or added' WHEN refills > 0 THEN 'refilled' ELSE 'one fill only' END AS course,
       COUNT(*) AS patients
FROM next_steps
WHERE other_start IS NULL OR other_start > t0
GROUP BY 1
ORDER BY 1;
