-- How many people have every condition on the metabolic syndrome list?
-- weight: 10
WITH required AS (SELECT UNNEST(ARRAY[98, 309, 520]) AS dx_group)
SELECT COUNT(*) FROM (SELECT e.patient_id FROM encounters e WHERE e.dx_group IN (SELECT dx_group FROM required) GROUP BY e.patient_id HAVING COUNT(DISTINCT e.dx_group) = (SELECT COUNT(*) FROM required)) t;
