-- weight: 2
-- How often are provider and charge missing from each hospital's 2025 encounters?
SELECT "hospital_id", COUNT(*) AS "n", SUM(CAST(("provider_id" IS NULL) AS INTEGER)) AS "no_provider", SUM(CAST(("charge" IS NULL) AS INTEGER)) AS "no_charge"
FROM (SELECT "encounters".*
FROM "encounters"
WHERE ("admit_date" BETWEEN DATE '2025-01-01' AND DATE '2025-12-31')) "q01"
GROUP BY "hospital_id" ORDER BY "hospital_id";
