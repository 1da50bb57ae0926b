-- The 15 ZIP areas with the most black or multiracial patients seen for group 98 since 2024.
-- weight: 3
SELECT "zip3", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "patients".* FROM "patients"
  WHERE EXISTS (SELECT 1 FROM "encounters"
                WHERE ("patients"."patient_id" = "encounters"."patient_id") AND ("dx_group" = 98) AND ("admit_date" >= '2024-01-01'))
) "q01"
WHERE ("race" IN ('black', 'multiple')) AND (NOT(("zip3" IS NULL)))
GROUP BY "zip3"
ORDER BY "n" DESC, "zip3"
LIMIT 15;
