-- What are the size and the mean and spread of age of the asthma cohort without COPD, by sex?
-- weight: 1
SELECT "sex", COUNT(*) AS "n", AVG("age") AS "mean_age", STDDEV_SAMP("age") AS "sd_age"
FROM (
  SELECT DISTINCT "patient_id", "sex", 2026.0 - "birth_year" AS "age"
  FROM (
    SELECT "patients".* FROM "patients"
    WHERE EXISTS (SELECT 1 FROM (SELECT "encounters".* FROM "encounters" WHERE ("dx_group" = 5.0)) AS "RHS" WHERE ("patients"."patient_id" = "RHS"."patient_id"))
  ) AS "LHS"
  WHERE NOT EXISTS (SELECT 1 FROM (SELECT "encounters".* FROM "encounters" WHERE ("dx_group" = 7.0)) AS "RHS" WHERE ("LHS"."patient_id" = "RHS"."patient_id"))
) AS "q01"
GROUP BY "sex"
ORDER BY "sex";
