-- Among adults with depression, how do the exclusion criteria combine?
-- weight: 10
SELECT "psychosis", "overdose", "dead", COUNT(*) AS "n" FROM (
  SELECT "c"."patient_id", COALESCE("psychosis", FALSE) AS "psychosis", COALESCE("overdose", FALSE) AS "overdose", "dead"
  FROM (SELECT DISTINCT "patient_id" FROM "encounters" WHERE ("dx_group" = 412.0)) "c"
  INNER JOIN (SELECT "patient_id", BOOL_OR(NOT(("death_date" IS NULL))) AS "dead" FROM "patients" WHERE ("birth_year" <= 2007.0) GROUP BY "patient_id") "p" ON ("c"."patient_id" = "p"."patient_id")
  LEFT JOIN (SELECT DISTINCT "patient_id", TRUE AS "psychosis" FROM "encounters" WHERE ("dx_group" = 181.0)) "s" ON ("c"."patient_id" = "s"."patient_id")
  LEFT JOIN (SELECT DISTINCT "patient_id", TRUE AS "overdose" FROM "encounters" WHERE ("dx_group" = 500.0)) "o" ON ("c"."patient_id" = "o"."patient_id")) "q01" GROUP BY "psychosis", "overdose", "dead";
