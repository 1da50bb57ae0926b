-- Children with an emergency visit for Y70.x in 2022 to 2025, by sex.
-- weight: 4
SELECT "sex", COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "patient_id", "sex"
  FROM (
    SELECT "LHS".*, "birth_year", "sex"
    FROM (SELECT "patient_id", "admit_date" FROM "encounters"
          WHERE ("enc_type" = 'ED') AND (SUBSTR("dx_code", 1, 3) = 'Y70')) "LHS"
    INNER JOIN "patients" ON ("LHS"."patient_id" = "patients"."patient_id")
  ) "q01"
  WHERE (EXTRACT(YEAR FROM "admit_date") - "birth_year" < 18.0) AND (EXTRACT(YEAR FROM "admit_date") BETWEEN 2022.0 AND 2025.0)
) "q01"
GROUP BY "sex"
ORDER BY "sex";
