-- For a cluster trial: how many providers at each site saw ten or more group 309 patients in clinic in 2024 and 2025?
-- weight: 3
SELECT hospital_id, COUNT(*) AS providers, SUM(panel) AS patients
FROM (SELECT hospital_id, provider_id, COUNT(DISTINCT patient_id) AS panel
      FROM encounters
      WHERE dx_group = 309 AND enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date BETWEEN '2024-01-01' AND '2025-12-31'
      GROUP BY hospital_id, provider_id) x
WHERE panel >= 10
GROUP BY hospital_id
ORDER BY hospital_id;
