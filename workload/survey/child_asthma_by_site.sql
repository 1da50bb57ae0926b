-- How many children with an asthma visit since 2022 does each hospital have?
-- weight: 15
SELECT "hospital_id", COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "patient_id", "hospital_id"
  FROM (
    SELECT "encounters".*, "birth_year", "sex"
    FROM "encounters"
    INNER JOIN "patients" ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")
  ) "q01"
  WHERE ("dx_group" = 201.0) AND ("admit_date" >= '2022-01-01') AND ((EXTRACT(YEAR FROM "admit_date") - "birth_year") < 18.0)
) "q01"
GROUP BY "hospital_id";
