-- How many people over 60 filled amlodipine since 2023?
-- weight: 16
SELECT COUNT(*) AS "n" FROM (SELECT DISTINCT "patient_id" FROM (
  SELECT "medications".*, "birth_year" FROM "medications" LEFT JOIN "patients" ON ("medications"."patient_id" = "patients"."patient_id" AND "medications"."hospital_id" = "patients"."hospital_id")) "q01"
  WHERE ("drug_id" = 2098.0) AND ("start_date" >= '2023-01-01') AND ((2025.0 - "birth_year") > 60.0)) "q01";
