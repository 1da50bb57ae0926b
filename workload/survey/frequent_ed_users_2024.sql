-- How many people had four or more emergency visits in 2024?
-- weight: 14
SELECT COUNT(*) AS "n" FROM (
  SELECT "patient_id", COUNT(*) AS "n"
  FROM (SELECT "encounters".* FROM "encounters" WHERE ("enc_type" = 'ED') AND (EXTRACT(YEAR FROM "admit_date") = 2024.0)) "q01"
  GROUP BY "patient_id" HAVING (COUNT(*) >= 4.0)
) "q01";
