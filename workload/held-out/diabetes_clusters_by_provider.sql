-- How many providers have at least five people with diabetes, for a cluster trial, and how large
-- are the clusters?
-- weight: 10
SELECT COUNT(*) AS clusters, AVG("n") AS "mean_size", STDDEV_SAMP("n") AS "sd_size" FROM (
  SELECT "provider_id", COUNT(*) AS "n" FROM (SELECT DISTINCT "provider_id", "patient_id" FROM "encounters" WHERE ("dx_group" = 309.0) AND (NOT(("provider_id" IS NULL))) AND ("admit_date" > '2023-12-31')) "q01" GROUP BY "provider_id") "q01" WHERE ("n" >= 5.0);
