-- dbplyr count of users of drug 42 by decade of birth.
-- weight: 1
SELECT "decade", COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "patient_id", FLOOR("birth_year" / 10.0) * 10.0 AS "decade"
  FROM (
    SELECT "patients".*
    FROM "patients"
    WHERE EXISTS (
      SELECT 1 FROM (SELECT "medications".* FROM "medications" WHERE ("drug_id" = 42.0)) AS "RHS"
      WHERE ("patients"."patient_id" = "RHS"."patient_id"))
  ) AS "q01"
) AS "q02"
GROUP BY "decade"
ORDER BY "decade";
