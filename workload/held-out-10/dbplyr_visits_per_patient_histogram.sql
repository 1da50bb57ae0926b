-- How many patients had each number of outpatient visits in 2025 (dbplyr count of a count)?
-- weight: 2
SELECT "n", COUNT(*) AS "nn" FROM (
  SELECT "patient_id", COUNT(*) AS "n" FROM (
    SELECT "encounters".* FROM "encounters" WHERE ("enc_type" IN ('AV', 'TH')) AND (EXTRACT(YEAR FROM "admit_date") = 2025.0)) AS "q01"
  GROUP BY "patient_id") AS "q02"
GROUP BY "n" ORDER BY "n" LIMIT 30;
