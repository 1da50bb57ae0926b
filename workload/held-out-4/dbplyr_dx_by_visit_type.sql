-- weight: 5
-- How many patients had diagnoses 93, 304 and 515 since 2022, by visit type?
SELECT "dx_group", "enc_type", COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "patient_id", "dx_group", "enc_type" FROM "encounters"
  WHERE ("dx_group" IN (93.0, 304.0, 515.0)) AND ("admit_date" >= '2022-01-01'::date)
) AS "q01"
GROUP BY "dx_group", "enc_type" ORDER BY "dx_group", "enc_type";
