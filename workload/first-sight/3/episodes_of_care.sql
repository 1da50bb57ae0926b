-- Grouping visits less than 31 days apart into episodes, what do episodes of three common conditions involve and cost?
-- weight: 1
WITH days AS (
    SELECT patient_id, dx_group, admit_date, COUNT(*) AS visits, SUM(charge) AS charge,
           MAX(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) AS inpatient
    FROM encounters
    WHERE dx_group IN (98, 520, 304) AND admit_date BETWEEN DATE '2020-01-01' AND DATE '2025-12-31'
    GROUP BY patient_id, dx_group, admit_date
), marked AS (
    SELECT *, CASE WHEN admit_date - LAG(admit_date) OVER (PARTITION BY patient_id, dx_group ORDER BY admit_date) <= 30
                   THEN 0 ELSE 1 END AS opens
    FROM days
), numbered AS (
    SELECT *, SUM(opens) OVER (PARTITION BY patient_id, dx_group ORDER BY admit_date) AS episode FROM marked
), episodes AS (
    SELECT patient_id, dx_group, episode, SUM(visits) AS visits, SUM(charge) AS charge,
           MAX(inpatient) AS inpatient, MAX(admit_date) - MIN(admit_date) + 1 AS duration
    FROM numbered GROUP BY patient_id, dx_group, episode
)
SELECT dx_group, inpatient, COUNT(*) AS episodes, COUNT(DISTINCT patient_id) AS patients,
       ROUND(AVG(visits), 2) AS mean_visits, ROUND(AVG(duration), 1) AS mean_days, ROUND(AVG(charge), 0) AS mean_charge
FROM episodes
GROUP BY dx_group, inpatient
ORDER BY dx_group, inpatient;
