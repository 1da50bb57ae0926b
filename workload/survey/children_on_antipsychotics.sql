-- How many children had an antipsychotic, by age group?
-- weight: 11
SELECT "age_group", COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "q01".*, CASE WHEN ("age" <= 5.0) THEN '(0,5]' WHEN ("age" <= 12.0) THEN '(5,12]' WHEN ("age" <= 17.0) THEN '(12,17]' END AS "age_group"
  FROM (SELECT "q01".*, EXTRACT(YEAR FROM "start_date") - "birth_year" AS "age"
        FROM (SELECT "medications"."patient_id" AS "patient_id", "start_date", "drug_id", "birth_year" FROM "medications" INNER JOIN "patients" ON ("medications"."patient_id" = "patients"."patient_id")) "q01"
        WHERE ("drug_id" IN (433.0, 1670.0))) "q01"
  WHERE ("age" > 0.0)
) "q01" WHERE (NOT(("age_group" IS NULL))) GROUP BY "age_group";
