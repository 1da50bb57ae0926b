-- How many clinic patients does a provider have, on average, at each hospital?
-- weight: 3
SELECT hospital_id, COUNT(*) AS providers, ROUND(AVG(panel), 1) AS mean_panel
FROM (SELECT hospital_id, provider_id, COUNT(DISTINCT patient_id) AS panel FROM encounters
      WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date >= '2024-01-01' GROUP BY hospital_id, provider_id) t
GROUP BY hospital_id ORDER BY hospital_id;
