-- What share of visits go to the usual provider, among patients with four or more ambulatory visits in 2024 and 2025?
-- weight: 1
WITH by_provider AS (
    SELECT patient_id, provider_id, COUNT(*) AS n
    FROM encounters
    WHERE enc_type = 'AV' AND provider_id IS NOT NULL
      AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
    GROUP BY patient_id, provider_id
), by_patient AS (
    SELECT patient_id, MAX(n) AS usual, SUM(n) AS visits, COUNT(*) AS providers
    FROM by_provider GROUP BY patient_id HAVING SUM(n) >= 4
)
SELECT COUNT(*) AS patients, ROUND(AVG(providers), 2) AS mean_providers,
       ROUND(AVG(1.0 * usual / visits), 3) AS mean_upc,
       SUM(CASE WHEN 2 * usual >= visits THEN 1 ELSE 0 END) AS high_continuity
FROM by_patient;
