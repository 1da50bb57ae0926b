-- weight: 3
-- In which decades were patients with diagnosis 93 born?
SELECT "decade", COUNT(DISTINCT "patient_id") AS "n"
FROM (SELECT "q01".*, CAST(FLOOR("birth_year" / 10.0) * 10.0 AS INTEGER) AS "decade"
FROM (SELECT "encounters"."patient_id" AS "patient_id", "dx_group", "birth_year"
FROM "encounters" INNER JOIN "patients" ON ("encounters"."patient_id" = "patients"."patient_id")) "q01"
WHERE ("dx_group" = 93)) "q02"
GROUP BY "decade" ORDER BY "decade";
