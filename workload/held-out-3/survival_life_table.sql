-- weight: 1
-- What is the yearly life table after a first admission for diagnosis 98?
WITH i AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 98 AND enc_type = 'IP' AND admit_date BETWEEN DATE '2011-01-01' AND DATE '2025-12-31'
GROUP BY patient_id),
l AS (SELECT patient_id, MAX(admit_date) AS last_seen
FROM encounters
WHERE admit_date <= DATE '2025-12-31'
GROUP BY patient_id),
p AS (SELECT patient_id, MIN(death_date) AS died
FROM patients
WHERE death_date <= DATE '2025-12-31'
GROUP BY patient_id),
t AS (SELECT CAST(FLOOR((COALESCE(died, last_seen) - d) / 365.25) AS INTEGER) AS yr, died
FROM i JOIN l USING (patient_id)
LEFT JOIN p USING (patient_id)
WHERE died IS NULL OR died >= d)
SELECT yr, SUM(COUNT(*)) OVER (ORDER BY yr DESC) AS at_risk, COUNT(died) AS deaths, COUNT(*) - COUNT(died) AS censored
FROM t
GROUP BY yr ORDER BY yr;
