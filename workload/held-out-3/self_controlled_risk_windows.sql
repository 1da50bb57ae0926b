-- weight: 1
-- How many acute visits fall before, just after and later after the first fill of drug 1714?
WITH i AS (SELECT patient_id, MIN(start_date) AS d
FROM medications
WHERE drug_id = 1714
GROUP BY patient_id),
w (period_name, lo, hi) AS (VALUES ('baseline', -180, -31), ('risk', 1, 30), ('washout', 31, 180))
SELECT w.period_name, COUNT(*) AS events, COUNT(DISTINCT e.patient_id) AS n_patients
FROM i JOIN encounters e ON e.patient_id = i.patient_id JOIN w ON e.admit_date - i.d BETWEEN w.lo AND w.hi
WHERE e.enc_type IN ('ED', 'IP')
GROUP BY 1 ORDER BY 1;
