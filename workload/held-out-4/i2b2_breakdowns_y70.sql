-- weight: 4
-- How do patients with a Y70 code break down by sex, race and vital status?
WITH dx AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_code LIKE 'Y70%'),
pd AS (SELECT p.* FROM patients p JOIN dx ON dx.patient_id = p.patient_id)
SELECT 'sex' AS breakdown, sex AS item, COUNT(DISTINCT patient_id) AS n FROM pd GROUP BY 2
UNION ALL SELECT 'race', COALESCE(race, 'unknown'), COUNT(DISTINCT patient_id) FROM pd GROUP BY 2
UNION ALL SELECT 'vital', CASE WHEN death_date IS NULL THEN 'living' ELSE 'deceased' END, COUNT(DISTINCT patient_id) FROM pd GROUP BY 2
ORDER BY 1, 2;
