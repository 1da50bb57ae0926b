-- Observed and expected deaths in the 90 days after sepsis for people with diabetes, as in a log-
-- rank test.
-- weight: 1
WITH c AS (SELECT patient_id, MIN(admit_date) FILTER (WHERE dx_group = 186) AS t0, MIN(admit_date) FILTER (WHERE dx_group = 309) AS dm FROM encounters WHERE dx_group IN (186, 309) GROUP BY 1),
t AS (SELECT CASE WHEN dm < t0 THEN 1 ELSE 0 END AS g, LEAST(COALESCE(dod - t0, 91), 91) AS days FROM c JOIN (SELECT patient_id, MAX(death_date) AS dod FROM patients GROUP BY 1) p USING (patient_id) WHERE t0 IS NOT NULL),
r AS (SELECT days, COUNT(*) AS d, SUM(g) AS d1, SUM(COUNT(*)) OVER (ORDER BY days DESC) AS n, SUM(SUM(g)) OVER (ORDER BY days DESC) AS n1 FROM t WHERE days >= 0 GROUP BY days)
SELECT SUM(d1) AS observed, ROUND(SUM(d * 1.0 * n1 / n), 2) AS expected FROM r WHERE days <= 90;
