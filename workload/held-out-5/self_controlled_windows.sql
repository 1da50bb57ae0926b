-- weight: 1
-- Self-controlled design: rates of acute injury visits in windows around a first fill of drug 93.
WITH windows (label, lo, hi) AS (
  VALUES ('1 baseline', -365, -31), ('2 pre-exposure', -30, -1), ('3 risk', 1, 30), ('4 late risk', 31, 90), ('5 control', 91, 365)
), exposed AS (
  SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 93
  GROUP BY patient_id HAVING MIN(start_date) BETWEEN DATE '2014-01-01' AND DATE '2024-12-31'
), events AS (
  SELECT DISTINCT x.patient_id, e.admit_date - x.t0 AS rel_day
  FROM exposed x JOIN encounters e ON e.patient_id = x.patient_id
  WHERE e.enc_type IN ('ED', 'IP') AND LEFT(e.dx_code, 1) IN ('S', 'T') AND e.admit_date BETWEEN x.t0 - 365 AND x.t0 + 365
), cases AS (
  SELECT x.patient_id, COALESCE(MIN(p.death_date), DATE '2025-12-31') - x.t0 AS last_day
  FROM exposed x LEFT JOIN patients p ON p.patient_id = x.patient_id
  WHERE x.patient_id IN (SELECT patient_id FROM events)
  GROUP BY x.patient_id, x.t0
), periods AS (
  SELECT c.patient_id, w.label, LEAST(w.hi, c.last_day) - w.lo + 1 AS n_days, COUNT(v.rel_day) AS n_events
  FROM cases c CROSS JOIN windows w
  LEFT JOIN events v ON v.patient_id = c.patient_id AND v.rel_day BETWEEN w.lo AND LEAST(w.hi, c.last_day)
  WHERE c.last_day >= w.lo
  GROUP BY 1, 2, 3
)
SELECT label, COUNT(*) AS persons, SUM(n_events) AS events, SUM(n_days) AS person_days,
       ROUND(CAST(1000.0 * SUM(n_events) / SUM(n_days) AS NUMERIC(24, 10)), 3) AS per_1000_days
FROM periods
GROUP BY label
ORDER BY label;
