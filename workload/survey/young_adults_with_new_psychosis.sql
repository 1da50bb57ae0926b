-- How many people aged 16 to 30 had a first schizophrenia code in the last five years, by sex?
-- weight: 12
SELECT "sex", COUNT(*) AS "n" FROM (
  SELECT DISTINCT "LHS"."patient_id" AS "patient_id", "sex"
  FROM (SELECT "patient_id", "hospital_id", "admit_date" FROM (
          SELECT "encounters".*, RANK() OVER (PARTITION BY "patient_id" ORDER BY "admit_date") AS "col01" FROM "encounters" WHERE ("dx_group" = 181.0)) "q01" WHERE ("col01" <= 1)) "LHS"
  INNER JOIN "patients" ON ("LHS"."patient_id" = "patients"."patient_id" AND "LHS"."hospital_id" = "patients"."hospital_id")
  WHERE ("admit_date" >= '2021-01-01') AND (EXTRACT(YEAR FROM "admit_date") - "birth_year" BETWEEN 16.0 AND 30.0)) "q01" GROUP BY "sex";
