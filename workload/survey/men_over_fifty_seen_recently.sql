-- How many living men over 50 have had a clinic visit since 2024?
-- weight: 16
SELECT COUNT(*) AS "n" FROM (
  SELECT DISTINCT "patient_id" FROM "patients"
  WHERE ("sex" = 'M') AND ("birth_year" < 1975.0) AND (("death_date" IS NULL)) AND EXISTS (
    SELECT 1 FROM "encounters" WHERE ("patients"."patient_id" = "encounters"."patient_id") AND ("encounters"."enc_type" = 'AV') AND ("encounters"."admit_date" >= '2024-01-01'))
) "q01";
