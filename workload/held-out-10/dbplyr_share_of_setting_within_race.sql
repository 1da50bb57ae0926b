-- What share of each race's encounters for group 8 falls in each setting (dbplyr count, then mutate)?
-- weight: 1
SELECT "q01".*, "n" * 1.0 / SUM("n") OVER (PARTITION BY "race") AS "share"
FROM (
  SELECT "race", "enc_type", COUNT(*) AS "n"
  FROM (SELECT "LHS".*, "race" FROM (SELECT "encounters".* FROM "encounters" WHERE ("dx_group" = 8.0)) AS "LHS"
        LEFT JOIN "patients" ON ("LHS"."patient_id" = "patients"."patient_id" AND "LHS"."hospital_id" = "patients"."hospital_id")) AS "q01"
  GROUP BY "race", "enc_type") AS "q01"
ORDER BY "race", "enc_type";
