-- How many people with depression tried an SNRI within a year after an SSRI fill?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "LHS"."patient_id" AS "patient_id", "LHS"."start_date" AS "start_date.x", "RHS"."start_date" AS "start_date.y"
  FROM (SELECT * FROM "medications" WHERE ("drug_id" = 2567.0)) "LHS"
  INNER JOIN (SELECT * FROM "medications" WHERE ("drug_id" = 3804.0)) "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")
) "q01"
WHERE ("start_date.y" > "start_date.x") AND (("start_date.y" - "start_date.x") <= 365.0)
  AND EXISTS (SELECT 1 FROM "encounters" WHERE ("q01"."patient_id" = "encounters"."patient_id") AND ("dx_group" = 412.0));
