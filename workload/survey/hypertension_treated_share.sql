-- Of people with hypertension, how many have been treated?
-- weight: 13
SELECT COUNT(*) AS total, COUNT(rx.patient_id) AS treated, ROUND(100.0 * COUNT(rx.patient_id) / COUNT(*), 1) AS pct
FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 98) dx
LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (861, 2098)) rx ON rx.patient_id = dx.patient_id;
