-- How many people have buprenorphine fills spanning 180 days, with at least four fills?
-- weight: 10
SELECT COUNT(*) AS "n" FROM (SELECT "patient_id", MIN("start_date") AS "first", MAX("start_date") AS "last", COUNT(*) AS "fills" FROM "medications" WHERE ("drug_id" = 2054.0) GROUP BY "patient_id") "q01" WHERE ("last" >= "first" + 180) AND ("fills" >= 4.0);
