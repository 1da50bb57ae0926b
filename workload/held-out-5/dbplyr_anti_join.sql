-- weight: 5
-- How many emergency patients of 2025 have had no clinic visit since 2024 began?
SELECT COUNT(DISTINCT "patient_id") AS "n_patients"
FROM (
  SELECT "LHS".*
  FROM (
    SELECT "encounters".* FROM "encounters"
    WHERE ("enc_type" = 'ED') AND (EXTRACT(year FROM "admit_date") = 2025.0)
  ) AS "LHS"
  WHERE NOT EXISTS (
    SELECT 1 FROM (
      SELECT "encounters".* FROM "encounters"
      WHERE ("enc_type" = 'AV') AND ("admit_date" >= CAST('2024-01-01' AS DATE))
    ) AS "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id")
  )
) AS "q01";
