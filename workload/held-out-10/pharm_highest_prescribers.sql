-- Which providers wrote the most long prescriptions of drug 77?
-- weight: 1
SELECT e.provider_id, COUNT(*) AS prescriptions, AVG(m.days_supply) AS mean_supply
FROM medications m JOIN encounters e ON e.encounter_id = m.encounter_id AND e.patient_id = m.patient_id
WHERE m.drug_id = 77 AND m.days_supply >= 30 GROUP BY e.provider_id ORDER BY prescriptions DESC, e.provider_id LIMIT 25;
