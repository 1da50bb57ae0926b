-- weight: 5
-- The 20 drugs with the most users at hospital 18 since 2025 began.
SELECT "drug_id", COUNT(DISTINCT "patient_id") AS "n_users", COUNT(*) AS "n_fills",
  ROUND(CAST(AVG("days_supply") AS NUMERIC(24, 10)), 1) AS "mean_supply"
FROM (
  SELECT "medications".* FROM "medications"
  WHERE ("hospital_id" = 18) AND ("start_date" >= '2025-01-01')
) AS "q01"
GROUP BY "drug_id"
ORDER BY "n_users" DESC, "drug_id"
LIMIT 20;
