-- weight: 3
-- In which setting is diagnosis 412 first recorded?
SELECT "enc_type", COUNT(*) AS "n"
FROM (SELECT "patient_id", "enc_type", ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "enc_type") AS "col01"
FROM "encounters"
WHERE ("dx_group" = 412)) "q01"
WHERE ("col01" <= 1)
GROUP BY "enc_type" ORDER BY "enc_type";
