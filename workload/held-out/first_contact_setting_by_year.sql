-- Through which setting do new people enter the network, by year?
-- weight: 3
SELECT "year", "enc_type", COUNT(*) AS "n" FROM (SELECT "enc_type", EXTRACT(YEAR FROM "admit_date") AS "year", ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "enc_type") AS "col01" FROM "encounters") "q01"
WHERE ("col01" = 1) AND ("year" >= 2018.0) GROUP BY "year", "enc_type" ORDER BY "year", "enc_type";
