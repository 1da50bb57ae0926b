-- How many people with a stroke had fibrillation known before it, found after it, or never?
-- weight: 10
SELECT CASE WHEN af.d IS NULL THEN 'never' WHEN af.d < s.d THEN 'known' ELSE 'found after' END AS af_status, COUNT(*) AS n
FROM (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 510 AND enc_type IN ('IP', 'ED') GROUP BY 1) s
LEFT JOIN (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 515 GROUP BY 1) af ON af.patient_id = s.patient_id GROUP BY af_status ORDER BY af_status;
