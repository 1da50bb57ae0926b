-- Which twenty diagnosis groups brought the highest charges last year?
-- weight: 5
SELECT "dx_group", SUM("charge") AS "total", COUNT(DISTINCT "patient_id") AS "people", SUM("charge") / COUNT(DISTINCT "patient_id") AS "per_person"
FROM "encounters" WHERE (NOT(("charge" IS NULL))) AND ("admit_date" >= '2025-01-01' AND "admit_date" <= '2025-12-31') GROUP BY "dx_group" ORDER BY "total" DESC, "dx_group" LIMIT 20;
