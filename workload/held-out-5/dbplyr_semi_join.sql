-- weight: 5
-- Users of drug 2652 or 3889, by sex and race.
SELECT "sex", "race", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "patients".*
  FROM "patients"
  WHERE EXISTS (
    SELECT 1 FROM (
      SELECT "medications".* FROM "medications" WHERE ("drug_id" IN (2652.0, 3889.0))
    ) AS "RHS"
    WHERE ("patients"."patient_id" = "RHS"."patient_id")
  )
) AS "q01"
GROUP BY "sex", "race"
ORDER BY "sex", "race" NULLS LAST;
