-- How many living people with high lipids were born in each decade?
-- weight: 12
SELECT "decade", COUNT(DISTINCT "patient_id") AS "n" FROM (SELECT "patients".*, FLOOR("birth_year" / 10.0) * 10.0 AS "decade" FROM "patients" WHERE (("death_date" IS NULL))) "LHS"
WHERE EXISTS (SELECT 1 FROM (SELECT "patient_id" FROM "encounters" WHERE ("dx_group" = 520.0)) "RHS" WHERE ("LHS"."patient_id" = "RHS"."patient_id")) GROUP BY "decade" ORDER BY "decade";
