-- In which care settings were fills of drug 1714 ordered, and for how many days?
SELECT e.enc_type, COUNT(*) AS fills, COUNT(DISTINCT m.patient_id) AS patients, ROUND(AVG(m.days_supply), 1) AS mean_supply
FROM medications m
JOIN encounters e ON e.encounter_id = m.encounter_id AND e.patient_id = m.patient_id
WHERE m.drug_id = 1714
GROUP BY e.enc_type
ORDER BY e.enc_type;
