-- What is the median interval between diabetes clinic visits?
-- weight: 3
SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "gap") AS "median_gap", AVG("gap") AS "mean_gap", COUNT(*) AS "n"
FROM (SELECT "admit_date" - LAG("admit_date", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "admit_date") AS "gap"
      FROM "encounters" WHERE ("dx_group" = 309.0 AND "enc_type" = 'AV')) "q01" WHERE (NOT(("gap" IS NULL)));
