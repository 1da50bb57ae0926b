-- What was the median charge in each setting, year by year?
-- weight: 4
SELECT "enc_type", "year", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "charge") AS "median" FROM (SELECT "enc_type", CAST("charge" AS DOUBLE PRECISION) AS "charge", EXTRACT(YEAR FROM "admit_date") AS "year" FROM "encounters") "q01"
WHERE ("year" IN (2021, 2022, 2023, 2024, 2025)) GROUP BY "enc_type", "year" ORDER BY "enc_type", "year";
