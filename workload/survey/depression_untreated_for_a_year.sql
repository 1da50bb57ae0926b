-- How many people seen for depression in 2025 have had no antidepressant since 2024?
-- weight: 12
SELECT COUNT(*) AS "n" FROM (
  SELECT "LHS"."patient_id" AS "patient_id", "last_fill"
  FROM (SELECT DISTINCT "patient_id" FROM "encounters" WHERE ("dx_group" = 412.0) AND ("admit_date" >= '2025-01-01'::date)) "LHS"
  LEFT JOIN (SELECT "patient_id", MAX("start_date") AS "last_fill" FROM "medications" WHERE ("drug_id" IN (2567.0, 3804.0)) GROUP BY "patient_id") "RHS"
    ON ("LHS"."patient_id" = "RHS"."patient_id")
) "q01" WHERE (("last_fill" IS NULL) OR "last_fill" < '2024-01-01'::date);
