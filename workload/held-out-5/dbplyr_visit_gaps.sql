-- weight: 2
-- Days between successive clinic visits for group 304, by year.
SELECT "year", COUNT(*) AS "n", ROUND(CAST(AVG("gap") AS NUMERIC(24, 10)), 1) AS "mean_gap", SUM(CAST("gap" > 180.0 AS INTEGER)) AS "n_over_180"
FROM (
  SELECT "q01".*, EXTRACT(year FROM "admit_date") AS "year",
    "admit_date" - LAG("admit_date", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "admit_date") AS "gap"
  FROM (
    SELECT DISTINCT "patient_id", "admit_date" FROM "encounters" WHERE ("dx_group" = 304.0) AND ("enc_type" = 'AV')
  ) AS "q01"
) AS "q02"
WHERE (NOT(("gap" IS NULL))) AND ("year" BETWEEN 2018.0 AND 2025.0)
GROUP BY "year"
ORDER BY "year";
