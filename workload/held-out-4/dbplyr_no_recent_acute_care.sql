-- weight: 4
-- How many patients with diagnosis 309 at each hospital had no acute care since 2024?
SELECT "hospital_id", COUNT(*) AS "n"
FROM (
  SELECT "LHS".* FROM (SELECT DISTINCT "patient_id", "hospital_id" FROM "encounters" WHERE ("dx_group" = 309)) AS "LHS"
  WHERE NOT EXISTS (
    SELECT 1 FROM (SELECT * FROM "encounters" WHERE ("enc_type" IN ('ED', 'IP')) AND ("admit_date" >= '2024-01-01')) AS "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) AS "q01"
GROUP BY "hospital_id" ORDER BY "hospital_id";
