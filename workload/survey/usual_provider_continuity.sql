-- What share of a diabetic person's clinic visits is with their usual provider?
-- weight: 3
WITH pv AS (SELECT patient_id, provider_id, COUNT(*) AS n FROM encounters
            WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 309) GROUP BY 1, 2),
upc AS (SELECT patient_id, MAX(n) * 1.0 / SUM(n) AS upc FROM pv GROUP BY 1 HAVING SUM(n) >= 4)
SELECT COUNT(*) AS people, ROUND(AVG(upc), 3) AS mean_upc FROM upc;
