-- How many people had an opioid fill in 2024 with none in the 180 days before?
-- weight: 12
SELECT COUNT(DISTINCT "patient_id") AS "n"
FROM (SELECT "patient_id", "start_date", LAG("start_date", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "start_date") AS "prev" FROM "medications" WHERE ("drug_id" = 946.0)) "q01"
WHERE (EXTRACT(YEAR FROM "start_date") = 2024.0) AND (("prev" IS NULL) OR ("start_date" - "prev") > 180.0);
