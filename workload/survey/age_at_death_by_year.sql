-- How many people died each year, and at what mean age?
-- weight: 3
SELECT "year", COUNT(*) AS "deaths", AVG("year" - "birth_year") AS "mean_age"
FROM (SELECT "patient_id", EXTRACT(YEAR FROM MIN("death_date")) AS "year", MIN("birth_year") AS "birth_year" FROM "patients" WHERE (NOT(("death_date" IS NULL))) GROUP BY "patient_id") "q01"
GROUP BY "year" ORDER BY "year";
