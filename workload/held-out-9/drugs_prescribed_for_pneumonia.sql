-- Which 15 drugs are most often prescribed at pneumonia encounters?
-- weight: 1
SELECT m.drug_id, COUNT(*) AS prescriptions, COUNT(DISTINCT m.patient_id) AS patients, ROUND(AVG(m.days_supply), 1) AS mean_supply
FROM encounters e JOIN medications m ON m.encounter_id = e.encounter_id
WHERE e.dx_group = 15
GROUP BY m.drug_id ORDER BY prescriptions DESC, m.drug_id LIMIT 15;
