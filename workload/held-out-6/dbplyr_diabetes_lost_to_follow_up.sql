-- How many diabetes patients seen in 2024 had no outpatient visit anywhere in 2025, by site?
-- weight: 1
SELECT "hospital_id", COUNT(*) AS "n"
FROM (
  SELECT "LHS".*
  FROM (
    SELECT DISTINCT "patient_id", "hospital_id"
    FROM "encounters"
    WHERE ("dx_group" = 3) AND (EXTRACT(year FROM "admit_date") = 2024.0)
  ) AS "LHS"
  WHERE NOT EXISTS (
    SELECT 1 FROM (
      SELECT "encounters".*
      FROM "encounters"
      WHERE ("enc_type" IN ('AV', 'TH')) AND (EXTRACT(year FROM "admit_date") = 2025.0)
    ) AS "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id")
  )
) AS "q01"
GROUP BY "hospital_id"
ORDER BY "hospital_id";
