-- Which 10 drugs are most often prescribed at encounters for diagnosis group 9?
-- weight: 2
SELECT m.drug_id, COUNT(*) AS prescriptions, COUNT(DISTINCT m.patient_id) AS patients
FROM encounters e JOIN medications m ON m.encounter_id = e.encounter_id
WHERE e.dx_group = 9 GROUP BY m.drug_id ORDER BY prescriptions DESC, m.drug_id LIMIT 10;
