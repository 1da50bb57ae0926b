-- How many people have each condition on the protocol's list?
-- weight: 12
WITH codes (dx_group, label) AS (VALUES (299, 'infarction'), (510, 'stroke'), (511, 'stroke'), (304, 'heart failure'), (515, 'atrial fibrillation'))
SELECT c.label, COUNT(DISTINCT e.patient_id) AS n FROM codes c JOIN encounters e ON e.dx_group = c.dx_group GROUP BY c.label ORDER BY c.label;
