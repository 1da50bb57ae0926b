-- weight: 2
-- How many users of each of three drugs refilled it 6 to 12 months after starting?
SELECT "drug_id", COUNT(DISTINCT "patient_id") AS "n"
FROM (
  SELECT "q01".*, "start_date" - "first_fill" AS "elapsed"
  FROM (
    SELECT "medications".*, MIN("start_date") OVER (PARTITION BY "patient_id", "drug_id") AS "first_fill"
    FROM "medications" WHERE ("drug_id" IN (861, 3335, 1714))
  ) AS "q01"
) AS "q02"
WHERE ("elapsed" BETWEEN 180.0 AND 365.0) GROUP BY "drug_id" ORDER BY "drug_id";
