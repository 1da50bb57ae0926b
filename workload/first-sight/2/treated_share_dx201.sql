-- What share of patients with diagnosis group 201 ever received drug 93?
-- weight: 5
SELECT COUNT(*) AS diagnosed, COUNT(t.patient_id) AS treated, ROUND(100.0 * COUNT(t.patient_id) / COUNT(*), 1) AS pct
FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 201) d
LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 93) t ON t.patient_id = d.patient_id
ORDER BY 1;
