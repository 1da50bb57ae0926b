-- weight: 5
-- How many patients had three or more clinic visits at hospital 15 in 2024?
SELECT COUNT(*) AS "n"
FROM (
  SELECT "patient_id", COUNT(*) AS "visits"
  FROM (
    SELECT "encounters".* FROM "encounters"
    WHERE ("hospital_id" = 15) AND ("enc_type" = 'AV') AND (EXTRACT(year FROM "admit_date") = 2024.0)
  ) AS "q01"
  GROUP BY "patient_id" HAVING (COUNT(*) >= 3.0)
) AS "q02";
