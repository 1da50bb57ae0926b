-- How many people with a back pain clinic visit never had an opioid?
-- weight: 12
SELECT COUNT(*) AS "n"
FROM (
  SELECT "LHS".*
  FROM (SELECT DISTINCT "patient_id" FROM "encounters" WHERE ("dx_group" = 93.0) AND ("enc_type" = 'AV')) "LHS"
  WHERE NOT EXISTS (
    SELECT 1 FROM (SELECT "medications".* FROM "medications" WHERE ("drug_id" = 946.0)) "RHS"
    WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) "q01";
