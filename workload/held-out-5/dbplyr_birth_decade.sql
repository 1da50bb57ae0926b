-- weight: 5
-- Patients with group 510, by decade of birth.
SELECT "decade", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "q01".*, FLOOR("birth_year" / 10.0) * 10.0 AS "decade"
  FROM (
    SELECT "encounters".*, "birth_year", "sex", "race", "zip3", "death_date"
    FROM "encounters"
    INNER JOIN "patients"
      ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")
  ) AS "q01"
  WHERE ("dx_group" = 510.0) AND ("birth_year" <= 2025.0)
) AS "q02"
GROUP BY "decade"
ORDER BY "decade";
