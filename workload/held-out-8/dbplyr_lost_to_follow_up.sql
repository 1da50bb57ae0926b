-- How many group 3 patients seen in 2024 have had no visit since, by hospital (dbplyr anti-join)?
-- weight: 1
SELECT "hospital_id", COUNT(*) AS "n" FROM (
  SELECT "LHS".* FROM (
    SELECT DISTINCT "patient_id", "hospital_id" FROM "encounters"
    WHERE ("dx_group" = 3.0) AND ("admit_date" >= '2024-01-01') AND ("admit_date" <= '2024-12-31')) AS "LHS"
  WHERE NOT EXISTS (SELECT 1 FROM (SELECT "encounters".* FROM "encounters" WHERE ("admit_date" > '2024-12-31')) AS "RHS"
                    WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) AS "q01" GROUP BY "hospital_id" ORDER BY "hospital_id";
