-- weight: 1
-- How many patients with four clinic visits in 2024 saw one provider for at least half?
WITH v AS (SELECT patient_id, provider_id, COUNT(*) AS n
FROM encounters
WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY 1, 2),
u AS (SELECT patient_id, MAX(n) AS usual, SUM(n) AS total
FROM v
GROUP BY 1)
SELECT COUNT(*) AS n_patients, SUM(CASE WHEN 2 * usual >= total THEN 1 ELSE 0 END) AS continuous
FROM u
WHERE total >= 4;
