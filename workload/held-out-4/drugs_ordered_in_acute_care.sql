-- weight: 4
-- How many patients had drug 861 or 3335 ordered at an emergency visit or a stay?
SELECT e.enc_type, COUNT(DISTINCT m.patient_id) AS n
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND e.encounter_id = m.encounter_id
WHERE m.drug_id IN (861, 3335) AND e.enc_type IN ('ED', 'IP') GROUP BY 1 ORDER BY 1;
