-- How many people have a diabetes code and a diabetes drug within half a year of each other?
-- weight: 13
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "encounters"."patient_id" AS "patient_id", "encounters"."hospital_id" AS "hospital_id.x", "medications"."hospital_id" AS "hospital_id.y", "dx_group", "drug_id", ABS("start_date" - "admit_date") AS "gap"
  FROM "encounters" INNER JOIN "medications" ON ("encounters"."patient_id" = "medications"."patient_id")) "q01" WHERE ("dx_group" = 309.0) AND ("drug_id" IN (3335.0, 477.0)) AND ("gap" <= 180.0);
