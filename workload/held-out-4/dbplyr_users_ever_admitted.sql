-- weight: 4
-- How many users of drug 2567 were ever admitted?
SELECT COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "LHS".* FROM (SELECT "medications".* FROM "medications" WHERE ("drug_id" = 2567)) AS "LHS"
  WHERE EXISTS (
    SELECT 1 FROM (SELECT "encounters".* FROM "encounters" WHERE ("enc_type" = 'IP')) AS "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) AS "q01";
