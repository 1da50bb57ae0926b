-- weight: 7
-- How many patients had an emergency visit for diagnosis 520 since 2023?
SELECT COUNT(*) AS "n"
FROM (SELECT DISTINCT "patient_id"
FROM (SELECT "encounters".*
FROM "encounters"
WHERE ("dx_group" = 520.0) AND ("enc_type" = 'ED')) "q01"
WHERE ("admit_date" >= '2023-01-01'::date)) "q02";
