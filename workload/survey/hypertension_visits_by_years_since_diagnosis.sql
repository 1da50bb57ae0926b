-- How many hypertension visits do people have in each year after the first?
-- weight: 3
SELECT "year_no", COUNT(*) AS "visits", COUNT(DISTINCT "patient_id") AS "people" FROM (SELECT "patient_id", FLOOR(("admit_date" - MIN("admit_date") OVER (PARTITION BY "patient_id")) / 365.25) + 1.0 AS "year_no" FROM "encounters" WHERE ("dx_group" = 98.0)) "q01"
WHERE ("year_no" <= 10.0) GROUP BY "year_no" ORDER BY "year_no";
