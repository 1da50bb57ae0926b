-- Panel query with a race breakdown: living patients with E42.x.
-- weight: 4
SELECT COALESCE(pd.race, 'not recorded') AS race_cd, COUNT(DISTINCT pd.patient_id) AS patient_count
FROM patients pd
WHERE pd.death_date IS NULL
  AND pd.patient_id IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'E42%')
GROUP BY 1
ORDER BY 1;
