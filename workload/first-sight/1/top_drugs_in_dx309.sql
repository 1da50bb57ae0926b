-- Which 15 drugs reach the most patients with diagnosis group 309?
-- weight: 5
SELECT drug_id, COUNT(DISTINCT patient_id) AS patients, COUNT(*) AS fills
FROM medications
WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 309)
GROUP BY drug_id
ORDER BY patients DESC, drug_id
LIMIT 15;
