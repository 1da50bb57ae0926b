-- Yearly transitions between diabetes alone, kidney disease, heart failure and death.
-- weight: 1
WITH p AS (SELECT patient_id, MIN(CASE WHEN dx_group = 309 THEN EXTRACT(YEAR FROM admit_date) END) AS dm, MIN(CASE WHEN dx_group = 407 THEN EXTRACT(YEAR FROM admit_date) END) AS ckd, MIN(CASE WHEN dx_group = 304 THEN EXTRACT(YEAR FROM admit_date) END) AS hf FROM encounters GROUP BY 1),
s AS (SELECT p.patient_id, y, CASE WHEN d.dy <= y THEN 'dead' WHEN hf <= y THEN 'heart failure' WHEN ckd <= y THEN 'kidney' ELSE 'diabetes' END AS state
      FROM p LEFT JOIN (SELECT patient_id, EXTRACT(YEAR FROM MIN(death_date)) AS dy FROM patients GROUP BY 1) d USING (patient_id) JOIN generate_series(2018, 2025) g (y) ON y >= dm)
SELECT state, next_state, COUNT(*) AS n FROM (SELECT state, LEAD(state) OVER (PARTITION BY patient_id ORDER BY y) AS next_state FROM s) t WHERE next_state IS NOT NULL AND state <> 'dead' GROUP BY 1, 2 ORDER BY 1, 2;
