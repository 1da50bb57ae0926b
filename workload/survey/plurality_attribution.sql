-- How many people belong to each hospital, going by where most of their recent clinic visits were?
-- weight: 4
WITH c AS (SELECT patient_id, hospital_id, COUNT(*) AS n, MAX(admit_date) AS latest FROM encounters WHERE enc_type IN ('AV', 'TH') AND admit_date >= '2024-01-01' GROUP BY 1, 2),
r AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY n DESC, latest DESC, hospital_id) AS rn FROM c)
SELECT hospital_id, COUNT(*) AS attributed FROM r WHERE rn = 1 GROUP BY hospital_id ORDER BY hospital_id;
