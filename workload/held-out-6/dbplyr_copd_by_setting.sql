-- How many encounters and patients aged 40 or more did COPD (group 8) account for since 2022, by sex and setting?
-- weight: 2
SELECT "sex", "enc_type", COUNT(*) AS "n", COUNT(DISTINCT "patient_id") AS "n_patients"
FROM (
  SELECT "LHS".*, "birth_year", "sex"
  FROM (
    SELECT "encounters".*
    FROM "encounters"
    WHERE ("dx_group" = 8.0) AND ("admit_date" >= CAST('2022-01-01' AS DATE))
  ) AS "LHS"
  INNER JOIN "patients"
    ON ("LHS"."patient_id" = "patients"."patient_id" AND "LHS"."hospital_id" = "patients"."hospital_id")
) AS "q01"
WHERE ((EXTRACT(year FROM "admit_date") - "birth_year") >= 40.0)
GROUP BY "sex", "enc_type"
ORDER BY "sex", "enc_type";
