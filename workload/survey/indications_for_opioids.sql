-- For which diagnoses are opioids ordered?
-- weight: 4
SELECT e.dx_group, COUNT(*) AS orders, ROUND(AVG(m.days_supply), 1) AS mean_supply
FROM medications m INNER JOIN encounters e ON e.patient_id = m.patient_id AND e.encounter_id = m.encounter_id WHERE m.drug_id = 946 GROUP BY e.dx_group HAVING COUNT(*) >= 11 ORDER BY orders DESC, e.dx_group;
