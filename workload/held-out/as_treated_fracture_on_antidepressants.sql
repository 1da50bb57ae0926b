-- On-treatment fracture rates for two antidepressants, censoring at the first gap of 30 days.
-- weight: 1
WITH f AS (SELECT patient_id, drug_id, start_date, start_date + MAX(COALESCE(days_supply, 30)) + 30 AS covered, LEAD(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) AS nxt FROM medications WHERE drug_id IN (2567, 3804) GROUP BY 1, 2, 3),
t AS (SELECT patient_id, drug_id, MIN(start_date) AS t0, MIN(covered) FILTER (WHERE nxt IS NULL OR nxt > covered) AS t1 FROM f GROUP BY 1, 2),
o AS (SELECT t.patient_id, t.drug_id, t0, t1, MIN(e.admit_date) AS ev FROM t LEFT JOIN encounters e ON e.patient_id = t.patient_id AND e.dx_group = 505 AND e.admit_date > t0 AND e.admit_date <= t1 GROUP BY 1, 2, 3, 4)
SELECT drug_id, COUNT(*) AS n, COUNT(ev) AS fractures, ROUND(365250.0 * COUNT(ev) / SUM(COALESCE(ev, t1) - t0), 1) AS per_1000_years FROM o GROUP BY drug_id ORDER BY drug_id;
