-- Among new users of two blood pressure drugs, how many have an acute stroke visit in the following year?
-- weight: 1
WITH ranked AS (
  SELECT patient_id, drug_id, start_date,
         ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
  FROM medications WHERE drug_id IN (7, 1)
), cohort AS (
  SELECT r.drug_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = r.patient_id AND e.dx_group = 19 AND e.enc_type IN ('ED', 'IP')
                           AND e.admit_date > r.start_date AND e.admit_date <= r.start_date + 365) THEN 1 ELSE 0 END AS outcome
  FROM ranked r WHERE rn = 1 AND start_date BETWEEN DATE '2018-01-01' AND DATE '2025-12-31'
)
SELECT drug_id, COUNT(*) AS new_users, SUM(outcome) AS events, ROUND(100.0 * SUM(outcome) / COUNT(*), 2) AS risk_pct
FROM cohort GROUP BY drug_id ORDER BY drug_id;
