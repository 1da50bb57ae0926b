-- How many people seen in an emergency department have no registration anywhere?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM "encounters" WHERE ("enc_type" = 'ED') AND NOT EXISTS (SELECT 1 FROM "patients" WHERE ("encounters"."patient_id" IS NOT DISTINCT FROM "patients"."patient_id"));
