-- What is the racial mix of each hospital's patients?
-- weight: 4
SELECT "hospital_id", "race", "n", "n" * 1.0 / SUM("n") OVER (PARTITION BY "hospital_id") AS "prop" FROM (SELECT "hospital_id", "race", COUNT(*) AS "n" FROM (SELECT DISTINCT "patient_id", "hospital_id", "race" FROM "patients") "q01" GROUP BY "hospital_id", "race") "q01";
