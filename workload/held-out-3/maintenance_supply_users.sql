-- weight: 4
-- For four drugs, how many users are there, and how many had a supply of 90 days or more?
SELECT drug_id, COUNT(DISTINCT patient_id) AS n_patients, COUNT(DISTINCT patient_id) FILTER (WHERE days_supply >= 90) AS long_supply
FROM medications
WHERE drug_id IN (861, 2098, 2567, 946)
GROUP BY drug_id ORDER BY drug_id;
