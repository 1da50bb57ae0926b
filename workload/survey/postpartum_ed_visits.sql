-- How many people came to an emergency department within six weeks after a delivery, for something
-- else?
-- weight: 10
SELECT COUNT(*) AS "n" FROM (SELECT DISTINCT "LHS"."patient_id" FROM (SELECT "patient_id", "admit_date" AS "lo", "admit_date" + 42 AS "hi" FROM "encounters" WHERE ("dx_group" = 289.0)) "LHS"
  INNER JOIN (SELECT * FROM "encounters" WHERE ("enc_type" = 'ED') AND ("dx_group" != 289.0)) "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id" AND "LHS"."lo" < "RHS"."admit_date" AND "LHS"."hi" >= "RHS"."admit_date")) "q01";
