-- weight: 4
-- How many patients had four or more clinic visits at hospital 8 or 15 in 2025?
SELECT COUNT(*) AS "n"
FROM (SELECT "patient_id", COUNT(*) AS "visits"
FROM (SELECT "encounters".*
FROM "encounters"
WHERE ("hospital_id" IN (8, 15)) AND ("enc_type" = 'AV') AND ("admit_date" BETWEEN DATE '2025-01-01' AND DATE '2025-12-31')) "q01"
GROUP BY "patient_id"
HAVING (COUNT(*) >= 4.0)) "q02";
