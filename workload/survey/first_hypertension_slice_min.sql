-- How many people's earliest hypertension visit was a clinic visit from 2020 on?
-- weight: 11
SELECT COUNT(*) AS "n" FROM (SELECT DISTINCT "patient_id" FROM (
  SELECT "encounters".*, MIN("admit_date") OVER (PARTITION BY "patient_id") AS "col01" FROM "encounters" WHERE (SUBSTR("dx_code", 1, 3) = 'E62')) "q01"
  WHERE ("admit_date" = "col01") AND ("enc_type" = 'AV') AND ("admit_date" >= '2020-01-01')) "q01";
