-- weight: 2
-- How many patients had diagnosis 93 again after more than a year without it?
SELECT COUNT(DISTINCT "patient_id") AS "n"
FROM (SELECT "q01".*, "admit_date" - LAG("admit_date", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "admit_date") AS "gap"
FROM (SELECT "patient_id", "admit_date"
FROM "encounters"
WHERE ("dx_group" = 93)) "q01") "q02"
WHERE ("gap" > 365.0);
