-- How many people born before 1955 had pneumonia in a winter month?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "LHS".*, "birth_year"
  FROM (SELECT "patient_id", "admit_date" FROM "encounters" WHERE ("dx_group" = 88) AND (EXTRACT(MONTH FROM "admit_date") IN (12.0, 1.0, 2.0))) "LHS"
  INNER JOIN (SELECT "patient_id", MIN("birth_year") AS "birth_year" FROM "patients" GROUP BY "patient_id") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")
) "q01" WHERE ("birth_year" < 1955.0);
