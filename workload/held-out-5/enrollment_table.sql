-- weight: 5
-- Planned enrollment table for a grant: patients with group 201 or 196 since 2022, by race and sex.
SELECT COALESCE(race, 'unknown') AS race_category,
       COUNT(DISTINCT CASE WHEN sex = 'F' THEN patient_id END) AS female,
       COUNT(DISTINCT CASE WHEN sex = 'M' THEN patient_id END) AS male,
       COUNT(DISTINCT patient_id) AS total
FROM patients
WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group IN (201, 196) AND admit_date >= DATE '2022-01-01')
GROUP BY 1
ORDER BY 1;
