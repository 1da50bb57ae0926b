-- weight: 4
-- How many patients with diagnosis 407 were never admitted?
SELECT COUNT(*) AS "n"
FROM (SELECT "LHS".*
FROM (SELECT DISTINCT "patient_id"
FROM "encounters"
WHERE ("dx_group" = 407)) "LHS"
WHERE NOT EXISTS (SELECT 1
FROM (SELECT "patient_id"
FROM "encounters"
WHERE ("enc_type" = 'IP')) "RHS"
WHERE ("LHS"."patient_id" = "RHS"."patient_id"))) "q01";
