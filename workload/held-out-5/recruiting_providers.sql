-- weight: 5
-- At each hospital, how many providers saw at least five group 309 patients in clinic in 2025?
WITH panel AS (
  SELECT hospital_id, provider_id, COUNT(DISTINCT patient_id) AS n
  FROM encounters
  WHERE dx_group = 309 AND enc_type = 'AV' AND provider_id IS NOT NULL
    AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  GROUP BY hospital_id, provider_id
)
SELECT hospital_id, COUNT(*) AS providers FROM panel WHERE n >= 5 GROUP BY hospital_id ORDER BY hospital_id;
