-- Kaplan-Meier survival by quarter for three years after a first heart failure admission, by sex.
-- weight: 1
WITH i AS (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 304 AND enc_type = 'IP' AND admit_date <= '2025-12-31' GROUP BY 1),
t AS (SELECT MIN(p.sex) AS sex, FLOOR((COALESCE(MIN(p.death_date), DATE '2025-12-31') - i.t0) / 91.0) AS q, CASE WHEN COUNT(p.death_date) > 0 THEN 1 ELSE 0 END AS died FROM i JOIN patients p ON p.patient_id = i.patient_id GROUP BY i.patient_id, i.t0),
k AS (SELECT sex, q, SUM(died) AS d, SUM(COUNT(*)) OVER (PARTITION BY sex ORDER BY q ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS n FROM t WHERE q >= 0 GROUP BY sex, q)
SELECT sex, q, n, d, ROUND(EXP(SUM(LN(1 - d * 1.0 / n)) OVER (PARTITION BY sex ORDER BY q)), 4) AS survival FROM k WHERE q < 12 AND d < n ORDER BY sex, q;
