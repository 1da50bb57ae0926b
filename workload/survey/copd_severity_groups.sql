-- How do people with COPD divide by flares and by treatment step?
-- weight: 4
WITH f AS (SELECT patient_id, COUNT(*) FILTER (WHERE enc_type = 'ED') + 2 * COUNT(*) FILTER (WHERE enc_type = 'IP') AS pts FROM encounters WHERE dx_group = 196 AND admit_date >= '2022-01-01' GROUP BY 1)
SELECT CASE WHEN pts >= 2 THEN 'high risk' ELSE 'low risk' END AS risk, inhalers, COUNT(*) AS n
FROM f, LATERAL (SELECT COUNT(DISTINCT drug_id) AS inhalers FROM medications m WHERE m.patient_id = f.patient_id AND m.drug_id IN (178, 1415, 1330)) t GROUP BY 1, 2 ORDER BY 1, 2;
