-- weight: 5
-- How many men have diagnosis 412?
SELECT COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "patient_id"
  FROM (
    SELECT "encounters".*, "birth_year", "sex"
    FROM "encounters" INNER JOIN "patients" ON ("encounters"."patient_id" = "patients"."patient_id")
  ) AS "q01"
  WHERE ("dx_group" = 412.0) AND ("sex" = 'M')
) AS "q01";
