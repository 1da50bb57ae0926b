-- How old were patients at their first stay for group 3, and how long was it, by sex (dbplyr slice_min)?
-- weight: 2
SELECT "sex", COUNT(*) AS "n", AVG("age") AS "mean_age", STDDEV_SAMP("age") AS "sd_age", AVG("length_of_stay") AS "mean_los"
FROM (
  SELECT "LHS".*, "sex", EXTRACT(YEAR FROM "admit_date") - "birth_year" AS "age"
  FROM (SELECT "patient_id", "hospital_id", "admit_date", "length_of_stay"
        FROM (SELECT "encounters".*, RANK() OVER (PARTITION BY "patient_id" ORDER BY "admit_date") AS "col01"
              FROM "encounters" WHERE ("enc_type" = 'IP') AND ("dx_group" = 3.0)) AS "q01" WHERE ("col01" <= 1)) AS "LHS"
  LEFT JOIN "patients" ON ("LHS"."patient_id" = "patients"."patient_id" AND "LHS"."hospital_id" = "patients"."hospital_id")
) AS "q01" GROUP BY "sex" ORDER BY "sex";
