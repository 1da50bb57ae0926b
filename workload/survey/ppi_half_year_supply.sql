-- How many people have had at least 180 days of a proton pump inhibitor?
-- weight: 12
SELECT COUNT(*) AS "n" FROM (
  SELECT "patient_id", SUM("days_supply") AS "total_days" FROM "medications" WHERE ("drug_id" = 2737.0) GROUP BY "patient_id"
) "q01" WHERE ("total_days" >= 180.0);
