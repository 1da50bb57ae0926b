-- How many providers at each hospital saw at least three group 1 patients since 2025?
-- weight: 1
SELECT hospital_id, COUNT(*) AS providers, ROUND(AVG(panel), 1) AS mean_panel
FROM (SELECT hospital_id, provider_id, COUNT(DISTINCT patient_id) AS panel FROM encounters
      WHERE dx_group = 1 AND admit_date >= DATE '2025-01-01' AND provider_id IS NOT NULL GROUP BY 1, 2) x
WHERE panel >= 3 GROUP BY hospital_id ORDER BY hospital_id;
