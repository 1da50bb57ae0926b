-- weight: 5
-- How many patients have at least three fills of drug 3335, spanning 180 days or more?
SELECT COUNT(*) AS "n"
FROM (
  SELECT "patient_id", COUNT(*) AS "fills", MIN("start_date") AS "first_fill", MAX("start_date") AS "last_fill"
  FROM (
    SELECT "medications".* FROM "medications" WHERE ("drug_id" = 3335.0)
  ) AS "q01"
  GROUP BY "patient_id"
) AS "q02"
WHERE ("fills" >= 3.0) AND (("last_fill" - "first_fill") >= 180.0);
