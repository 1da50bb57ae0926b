-- How long before death were people last seen?
-- weight: 3
SELECT "band", COUNT(*) AS "n" FROM (SELECT CASE WHEN ("dod" - "last" < 0) THEN 'seen after death' WHEN ("dod" - "last" <= 7) THEN 'week' WHEN ("dod" - "last" <= 90) THEN 'quarter' ELSE 'longer' END AS "band"
  FROM (SELECT "patient_id", MAX("death_date") AS "dod" FROM "patients" WHERE (NOT(("death_date" IS NULL))) GROUP BY "patient_id") "LHS"
  INNER JOIN (SELECT "patient_id", MAX("admit_date") AS "last" FROM "encounters" GROUP BY "patient_id") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")) "q01" GROUP BY "band";
