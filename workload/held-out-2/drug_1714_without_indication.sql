-- How many users of drug 1714 have no group 520 diagnosis on record?
-- weight: 3
SELECT COUNT(*) AS "n"
FROM (
  SELECT "LHS".*
  FROM (SELECT DISTINCT "patient_id" FROM "medications" WHERE ("drug_id" = 1714)) "LHS"
  WHERE NOT EXISTS (
    SELECT 1 FROM (SELECT "encounters".* FROM "encounters" WHERE ("dx_group" = 520)) "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) "q01";
