-- How many of each year's patients are new, by the year of their first visit (Tableau's fixed level of detail)?
-- weight: 1
SELECT CAST(EXTRACT(YEAR FROM "t0"."__measure__0") AS INTEGER) AS "yr:First Visit:ok", CAST(EXTRACT(YEAR FROM "encounters"."admit_date") AS INTEGER) AS "yr:admit_date:ok",
       COUNT(DISTINCT "encounters"."patient_id") AS "ctd:patient_id:ok"
FROM "encounters" "encounters"
INNER JOIN (SELECT "encounters"."patient_id" AS "patient_id", MIN("encounters"."admit_date") AS "__measure__0" FROM "encounters" "encounters" GROUP BY 1) "t0"
  ON ("encounters"."patient_id" = "t0"."patient_id")
GROUP BY 1, 2 ORDER BY 1, 2;
