-- Which admission diagnoses have the highest 30-day readmission rate, and how often for the same cause?
-- weight: 2
WITH ip AS (
    SELECT dx_group, admit_date, admit_date + length_of_stay AS discharged,
           LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS next_admit,
           LEAD(dx_group) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS next_dx
    FROM encounters WHERE enc_type = 'IP'
)
SELECT dx_group, COUNT(*) AS stays,
       ROUND(100.0 * SUM(CASE WHEN next_admit - discharged BETWEEN 1 AND 30 THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct_readmitted,
       SUM(CASE WHEN next_admit - discharged BETWEEN 1 AND 30 AND next_dx = dx_group THEN 1 ELSE 0 END) AS same_cause
FROM ip
WHERE discharged BETWEEN DATE '2021-01-01' AND DATE '2025-11-30'
GROUP BY dx_group
HAVING COUNT(*) >= 30
ORDER BY pct_readmitted DESC, dx_group
LIMIT 15;
