-- Is diabetes known from codes, from drugs or from both?
-- weight: 4
SELECT CASE WHEN d.patient_id IS NULL THEN 'drug only' WHEN r.patient_id IS NULL THEN 'code only' ELSE 'both' END AS evidence, COUNT(*) AS n
FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 309) d
FULL OUTER JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (3335, 477)) r ON d.patient_id = r.patient_id
GROUP BY 1 ORDER BY 1;
