-- Yearly users and days supplied for three drugs, with the change in users from the year before.
-- weight: 2
SELECT "q01".*, "users" - LAG("users", 1) OVER (PARTITION BY "drug_id" ORDER BY "yr") AS "change"
FROM (
  SELECT "drug_id", "yr", COUNT(DISTINCT "patient_id") AS "users", SUM("days_supply") AS "days"
  FROM (SELECT "medications".*, EXTRACT(YEAR FROM "start_date") AS "yr" FROM "medications" WHERE ("drug_id" IN (861, 3335, 1714))) "q00"
  WHERE ("yr" >= 2017.0 AND "yr" <= 2025.0)
  GROUP BY "drug_id", "yr"
) "q01"
ORDER BY "drug_id", "yr";
