-- How many people, and visits, belong to those with five or more lipid visits?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "people", COUNT(*) AS "visits"
FROM (SELECT "encounters".*, COUNT(*) OVER (PARTITION BY "patient_id") AS "col01" FROM "encounters" WHERE ("dx_group" = 520.0)) "q01"
WHERE ("col01" >= 5.0);
