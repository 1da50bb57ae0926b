-- How many encounters are there of each type and year (dbplyr count)?
-- weight: 3
SELECT "year", "enc_type", COUNT(*) AS "n"
FROM (SELECT "encounters".*, EXTRACT(YEAR FROM "admit_date") AS "year" FROM "encounters") AS "q01"
GROUP BY "year", "enc_type" ORDER BY "year", "enc_type";
