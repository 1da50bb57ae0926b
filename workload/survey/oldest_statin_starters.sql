-- How many people started a statin at 75 or older, with no vascular disease on record?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "LHS".*, "birth_year" FROM (SELECT "patient_id", MIN("start_date") AS "first_fill" FROM "medications" WHERE ("drug_id" = 1714.0 OR "drug_id" = 2951.0) GROUP BY "patient_id") "LHS"
  LEFT JOIN "patients" ON ("LHS"."patient_id" = "patients"."patient_id")) "LHS"
WHERE (DATE_PART('year', "first_fill") - "birth_year" >= 75.0) AND NOT EXISTS (SELECT 1 FROM "encounters" WHERE ("LHS"."patient_id" = "encounters"."patient_id") AND ("dx_group" IN (299.0, 510.0)));
