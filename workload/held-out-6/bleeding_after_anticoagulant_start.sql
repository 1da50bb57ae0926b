-- How many patients have an acute bleed (groups 15 to 17) within 180 days of first taking drug 70 or drug 49?
-- weight: 1
WITH exposed AS (
    SELECT patient_id, drug_id, MIN(start_date) AS t0
    FROM medications WHERE drug_id IN (49, 70)
    GROUP BY patient_id, drug_id
)
SELECT x.drug_id, COUNT(*) AS new_users,
       SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters e
                             WHERE e.patient_id = x.patient_id AND e.dx_group IN (15, 16, 17)
                               AND e.enc_type IN ('ED', 'IP')
                               AND e.admit_date BETWEEN x.t0 + 1 AND x.t0 + 180)
                THEN 1 ELSE 0 END) AS bleeds
FROM exposed x
WHERE x.t0 BETWEEN DATE '2018-01-01' AND DATE '2026-06-30'
  AND NOT EXISTS (SELECT 1 FROM encounters h
                  WHERE h.patient_id = x.patient_id AND h.dx_group IN (15, 16, 17)
                    AND h.admit_date BETWEEN x.t0 - 365 AND x.t0)
GROUP BY x.drug_id
ORDER BY x.drug_id;
