-- How many providers fall in each band of 2025 ambulatory panel size?
-- weight: 1
WITH panel AS (
  SELECT provider_id, COUNT(DISTINCT patient_id) AS patients
  FROM encounters
  WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND EXTRACT(YEAR FROM admit_date) = 2025
  GROUP BY provider_id
)
SELECT CASE WHEN patients < 10 THEN 'a: under 10' WHEN patients < 50 THEN 'b: 10-49' ELSE 'c: 50+' END AS panel_size,
       COUNT(*) AS providers, ROUND(AVG(patients), 1) AS mean_panel
FROM panel
GROUP BY 1
ORDER BY 1;
