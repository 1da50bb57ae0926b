-- How many people had a stroke after their first atrial fibrillation diagnosis?
-- weight: 13
WITH af AS (SELECT patient_id, MIN(admit_date) AS af_date FROM encounters WHERE dx_group = 515 GROUP BY 1)
SELECT COUNT(DISTINCT af.patient_id)
FROM af INNER JOIN encounters s ON s.patient_id = af.patient_id
WHERE s.dx_group = 510 AND s.admit_date > af.af_date;
