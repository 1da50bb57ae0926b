-- How many people with kidney disease have any medication data, by hospital?
-- weight: 12
SELECT "hospital_id", COUNT(*) AS "n", SUM(CAST(NOT(("n_fills" IS NULL)) AS INTEGER)) AS "with_fills" FROM (
  SELECT "LHS".*, "n_fills" FROM (SELECT DISTINCT "hospital_id", "patient_id" FROM "encounters" WHERE ("dx_group" = 407.0)) "LHS"
  LEFT JOIN (SELECT "patient_id", COUNT(*) AS "n_fills" FROM "medications" GROUP BY "patient_id") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")) "q01" GROUP BY "hospital_id";
