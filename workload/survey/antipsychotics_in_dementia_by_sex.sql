-- How many people with dementia have had an antipsychotic, by sex?
-- weight: 10
SELECT "sex", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "patients"."patient_id" AS "patient_id", "sex", "dx_group", "drug_id"
  FROM "patients"
  LEFT JOIN "encounters" ON ("patients"."patient_id" = "encounters"."patient_id")
  LEFT JOIN "medications" ON ("patients"."patient_id" = "medications"."patient_id")
) "q01"
WHERE ("dx_group" = 78.0) AND ("drug_id" IN (433.0, 1670.0))
GROUP BY "sex";
