-- What is each hospital's prevalence of hypertension, standardised to the network's ages?
-- weight: 1
WITH pop AS (SELECT hospital_id, patient_id, CASE WHEN MIN(birth_year) > 1985 THEN 1 WHEN MIN(birth_year) > 1960 THEN 2 ELSE 3 END AS band FROM patients GROUP BY 1, 2),
std AS (SELECT band, COUNT(*) * 1.0 / SUM(COUNT(*)) OVER () AS w FROM pop GROUP BY band),
rates AS (SELECT hospital_id, band, AVG(CASE WHEN patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 98) THEN 1.0 ELSE 0 END) AS r FROM pop GROUP BY 1, 2)
SELECT hospital_id, ROUND(100 * SUM(r * w), 2) AS adjusted_pct FROM rates JOIN std USING (band) GROUP BY hospital_id ORDER BY hospital_id;
