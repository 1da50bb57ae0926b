-- weight: 1
-- Among adult new users of drug 861 or 3335, how many were admitted within a year, over how many days at risk?
WITH rx AS (
  SELECT patient_id, drug_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
  FROM medications WHERE drug_id IN (861, 3335)),
demo AS (SELECT patient_id, MIN(birth_year) AS yob, MIN(death_date) AS dod FROM patients GROUP BY 1),
cohort AS (
  SELECT r.patient_id, r.drug_id, r.start_date, LEAST(r.start_date + 365, COALESCE(d.dod, DATE '2025-12-31')) AS end_date
  FROM rx r JOIN demo d ON d.patient_id = r.patient_id
  WHERE r.rn = 1 AND EXTRACT(YEAR FROM r.start_date) - d.yob >= 18
    AND EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = r.patient_id AND b.admit_date <= r.start_date - 183)),
fu AS (
  SELECT c.patient_id, c.drug_id, c.start_date, c.end_date, MIN(e.admit_date) AS event_date
  FROM cohort c LEFT JOIN encounters e ON e.patient_id = c.patient_id AND e.enc_type = 'IP' AND e.admit_date > c.start_date AND e.admit_date <= c.end_date
  WHERE c.end_date > c.start_date GROUP BY 1, 2, 3, 4)
SELECT drug_id, COUNT(*) AS users, COUNT(event_date) AS events, SUM(COALESCE(event_date, end_date) - start_date) AS days_at_risk
FROM fu GROUP BY 1 ORDER BY 1;
