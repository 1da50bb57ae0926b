-- Life table by year after a first breast cancer diagnosis.
-- weight: 1
WITH dx AS (SELECT patient_id, MIN(admit_date) FILTER (WHERE dx_group = 397) AS t0, MAX(admit_date) AS last_seen FROM encounters GROUP BY patient_id),
d AS (SELECT patient_id, MIN(death_date) AS dod FROM patients GROUP BY patient_id),
t AS (SELECT FLOOR((COALESCE(dod, last_seen) - t0) / 365.0) AS yr, dod IS NOT NULL AS died FROM dx JOIN d USING (patient_id) WHERE t0 IS NOT NULL AND COALESCE(dod, last_seen) >= t0)
SELECT yr, SUM(COUNT(*)) OVER (ORDER BY yr DESC) AS at_risk, COUNT(*) FILTER (WHERE died) AS deaths, COUNT(*) FILTER (WHERE NOT died) AS censored FROM t GROUP BY yr ORDER BY yr;
