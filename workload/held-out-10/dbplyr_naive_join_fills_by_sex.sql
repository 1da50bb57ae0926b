-- How many fills and users of drugs 7 and 14 are there by sex (dbplyr, joined on the patient alone)?
-- weight: 2
SELECT "drug_id", "sex", COUNT(*) AS "n", COUNT(DISTINCT "patient_id") AS "users"
FROM (SELECT "medications"."patient_id" AS "patient_id", "drug_id", "sex" FROM "medications"
      INNER JOIN "patients" ON ("medications"."patient_id" = "patients"."patient_id")) AS "q01"
WHERE ("drug_id" IN (7.0, 14.0)) GROUP BY "drug_id", "sex" ORDER BY "drug_id", "sex";
