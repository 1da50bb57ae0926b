-- How many people had a pressure drug ordered at a hypertension clinic visit, by year of the visit?
-- weight: 11
SELECT "yr", COUNT(DISTINCT "patient_id") AS "n" FROM (
  SELECT "encounters".*, "drug_id", EXTRACT(YEAR FROM "admit_date") AS "yr" FROM "encounters" INNER JOIN "medications"
    ON ("encounters"."patient_id" = "medications"."patient_id" AND "encounters"."hospital_id" = "medications"."hospital_id" AND "encounters"."encounter_id" = "medications"."encounter_id")) "q01"
WHERE ("dx_group" = 98.0 AND "enc_type" = 'AV' AND "drug_id" IN (861.0, 2098.0)) GROUP BY "yr" ORDER BY "yr";
