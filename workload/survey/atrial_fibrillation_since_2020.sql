-- How many people have had a fibrillation code since 2020?
-- weight: 20
SELECT COUNT(*) AS "n" FROM (SELECT DISTINCT "patient_id" FROM "encounters" WHERE ("dx_code" LIKE 'Y50%') AND ("admit_date" >= '2020-01-01')) "q01";
