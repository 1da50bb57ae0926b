-- How do admissions and deaths compare among group 309 patients treated with drug 3335, drug 477, both or neither?
-- weight: 2
WITH cohort AS (
    SELECT patient_id, SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) AS stays
    FROM encounters WHERE dx_group = 309 GROUP BY patient_id
), rx AS (
    SELECT patient_id, BOOL_OR(drug_id = 3335) AS a, BOOL_OR(drug_id = 477) AS b FROM medications GROUP BY patient_id
)
SELECT CASE WHEN a AND b THEN 'both' WHEN a THEN '3335 only' WHEN b THEN '477 only' ELSE 'neither' END AS regimen,
       COUNT(*) AS patients, ROUND(AVG(stays), 2) AS mean_stays,
       SUM(CASE WHEN c.patient_id IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL) THEN 1 ELSE 0 END) AS deaths
FROM cohort c LEFT JOIN rx ON rx.patient_id = c.patient_id
GROUP BY 1
ORDER BY 1;
