-- What are mean and total 2025 charges by sex and setting (dbplyr)?
-- weight: 2
SELECT "sex", "enc_type", COUNT(*) AS "n", AVG("charge") AS "mean_charge", SUM("charge") AS "total_charge"
FROM (
  SELECT "encounters".*, "birth_year", "sex", "race"
  FROM "encounters" INNER JOIN "patients"
    ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")
) AS "q01"
WHERE (EXTRACT(year FROM "admit_date") = 2025.0) AND (NOT(("charge" IS NULL)))
GROUP BY "sex", "enc_type" ORDER BY "sex", "enc_type";
