-- Patients with four or more clinic visits in 2024, by the share of them with their most-seen provider.
-- weight: 2
WITH pp AS (
    SELECT patient_id, provider_id, COUNT(*) AS n FROM encounters
    WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
    GROUP BY patient_id, provider_id
), upc AS (
    SELECT patient_id, 1.0 * MAX(n) / SUM(n) AS share FROM pp GROUP BY patient_id HAVING SUM(n) >= 4
)
SELECT CASE WHEN share >= 0.75 THEN 'high' WHEN share >= 0.5 THEN 'medium' ELSE 'low' END AS continuity, COUNT(*) AS patients
FROM upc GROUP BY 1 ORDER BY 1;
