-- Newly diagnosed patients with group 10 by year of first diagnosis and sex.
-- weight: 2
WITH first_dx AS (
  SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 10 GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM f.dx_date) AS dx_year, p.sex, COUNT(DISTINCT f.patient_id) AS new_cases
FROM first_dx f JOIN patients p USING (patient_id)
WHERE f.dx_date >= DATE '2019-01-01' AND p.sex IN ('F', 'M')
GROUP BY 1, 2
ORDER BY 1, 2;
