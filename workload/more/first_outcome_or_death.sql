WITH i AS (SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 21 GROUP BY 1),
ev AS (SELECT e.patient_id, e.admit_date AS d, 'event' AS what FROM encounters e JOIN i USING (patient_id) WHERE e.dx_group = 3 AND e.admit_date > t0 UNION ALL SELECT patient_id, MIN(death_date), 'death' FROM patients WHERE death_date IS NOT NULL GROUP BY 1 UNION ALL SELECT patient_id, t0 + 365, 'end' FROM i),
r AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, what) AS n FROM ev)
SELECT what, COUNT(*), ROUND(AVG(d - t0), 1) FROM r JOIN i USING (patient_id) WHERE n = 1 GROUP BY 1 ORDER BY 1
