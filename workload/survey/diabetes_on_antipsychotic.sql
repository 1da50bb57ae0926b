-- How many antipsychotic users without earlier diabetes started metformin within two years?
-- weight: 10
WITH ap AS (SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id IN (433, 1670) GROUP BY patient_id),
clean AS (SELECT ap.* FROM ap LEFT JOIN encounters e ON e.patient_id = ap.patient_id AND e.dx_group = 309 AND e.admit_date < ap.t0 WHERE e.patient_id IS NULL)
SELECT (SELECT COUNT(*) FROM clean) AS at_risk, (SELECT COUNT(DISTINCT c.patient_id) FROM clean c JOIN medications m USING (patient_id) WHERE m.drug_id = 3335 AND m.start_date - c.t0 BETWEEN 1 AND 730) AS started;
