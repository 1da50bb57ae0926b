-- dbplyr summary of 2025 charges by sex and setting.
-- weight: 2
SELECT "sex", "enc_type", COUNT(*) AS "n", AVG("charge") AS "mean_charge", SUM("charge") AS "total_charge"
FROM (
  SELECT "encounters".*, "birth_year", "sex", "race"
  FROM "encounters"
  INNER JOIN "patients"
    ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")
) AS "q01"
WHERE ("admit_date" >= '2025-01-01') AND ("admit_date" <= '2025-12-31') AND (NOT(("charge" IS NULL)))
GROUP BY "sex", "enc_type"
ORDER BY "sex", "enc_type";
