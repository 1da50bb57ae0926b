-- How many people with epilepsy fall in each of the protocol's age strata?
-- weight: 11
WITH strata (label, lo, hi) AS (VALUES ('2-11', 2, 11), ('12-17', 12, 17), ('18-64', 18, 64), ('65+', 65, 120))
SELECT s.label, COUNT(DISTINCT p.patient_id) AS n FROM patients p JOIN strata s ON 2025 - p.birth_year BETWEEN s.lo AND s.hi WHERE p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 294) GROUP BY s.label, s.lo ORDER BY s.lo;
