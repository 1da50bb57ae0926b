-- How many working-age people have back pain and an opioid or an NSAID, but no overdose?
-- weight: 12
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "LHS".* FROM (
    SELECT "LHS".* FROM (SELECT "patients".* FROM "patients" WHERE ("birth_year" >= 1961.0) AND ("birth_year" <= 2007.0)) "LHS"
    WHERE EXISTS (SELECT 1 FROM "encounters" WHERE ("LHS"."patient_id" = "encounters"."patient_id") AND ("dx_group" = 93.0))) "LHS"
  WHERE EXISTS (SELECT 1 FROM "medications" WHERE ("LHS"."patient_id" = "medications"."patient_id") AND ("drug_id" IN (946.0, 2183.0)))) "LHS"
WHERE NOT EXISTS (SELECT 1 FROM "encounters" WHERE ("LHS"."patient_id" = "encounters"."patient_id") AND ("dx_group" = 500.0));
