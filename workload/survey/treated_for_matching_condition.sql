-- How many people have a condition together with its own first-line drug, for three conditions?
-- weight: 10
SELECT e.dx_group, COUNT(DISTINCT e.patient_id) AS n FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
WHERE (e.dx_group = 98 AND m.drug_id = 861) OR (e.dx_group = 309 AND m.drug_id = 3335) OR (e.dx_group = 520 AND m.drug_id = 1714) GROUP BY e.dx_group ORDER BY 1;
