-- weight: 1
-- Among new users of drug 3335 or 477 with diagnosis 309, what are the admissions and days at risk in a year?
WITH r AS (SELECT patient_id, drug_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
FROM medications
WHERE drug_id IN (3335, 477)),
c AS (SELECT *
FROM r
WHERE rn = 1 AND start_date BETWEEN DATE '2015-01-01' AND DATE '2024-12-31' AND EXISTS (SELECT 1
FROM encounters e
WHERE e.patient_id = r.patient_id AND e.dx_group = 309 AND e.admit_date BETWEEN r.start_date - 365 AND r.start_date)),
f AS (SELECT c.*, (SELECT MIN(o.admit_date)
FROM encounters o
WHERE o.patient_id = c.patient_id AND o.enc_type = 'IP' AND o.admit_date > c.start_date) AS event_date,
LEAST(c.start_date + 365, (SELECT MIN(p.death_date)
FROM patients p
WHERE p.patient_id = c.patient_id)) AS censor_date
FROM c)
SELECT drug_id, COUNT(*) AS n, SUM(CASE WHEN event_date <= censor_date THEN 1 ELSE 0 END) AS events, SUM(LEAST(event_date, censor_date) - start_date) AS days_at_risk
FROM f
WHERE censor_date > start_date
GROUP BY 1 ORDER BY 1;
