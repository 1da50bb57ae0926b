-- New users of drug 7 per year, with no fill of it in the 365 days before.
-- weight: 2
SELECT EXTRACT(YEAR FROM m.start_date) AS yr, COUNT(DISTINCT m.patient_id) AS new_users
FROM medications m
WHERE m.drug_id = 7
  AND m.start_date BETWEEN DATE '2018-01-01' AND DATE '2026-12-31'
  AND NOT EXISTS (
    SELECT 1 FROM medications w
    WHERE w.patient_id = m.patient_id AND w.drug_id = 7
      AND w.start_date < m.start_date AND w.start_date >= m.start_date - INTERVAL '365 days')
GROUP BY 1
ORDER BY 1;
