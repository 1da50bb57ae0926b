-- At what age is kidney disease (group 11) first recorded, by race?
-- weight: 1
SELECT "race", COUNT(*) AS "n", AVG("age") AS "mean_age",
  PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "age") AS "median_age"
FROM (
  SELECT "race", CAST(EXTRACT(year FROM "admit_date") AS INTEGER) - "birth_year" AS "age"
  FROM (
    SELECT "encounters".*,
      ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "encounter_id") AS "col01"
    FROM "encounters"
    WHERE ("dx_group" = 11)
  ) AS "q01"
  LEFT JOIN "patients"
    ON ("q01"."patient_id" = "patients"."patient_id" AND "q01"."hospital_id" = "patients"."hospital_id")
  WHERE ("col01" = 1)
) AS "q02"
GROUP BY "race"
ORDER BY "race" NULLS LAST;
