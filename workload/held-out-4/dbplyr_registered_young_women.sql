-- weight: 3
-- How many women born in 1980-2007 are registered as living, by known race?
SELECT "race", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "patients".* FROM "patients"
  WHERE ("sex" = 'F') AND ("birth_year" BETWEEN 1980.0 AND 2007.0) AND (("death_date" IS NULL)) AND (NOT(("race" IS NULL)))
) AS "q01"
GROUP BY "race" ORDER BY "race";
