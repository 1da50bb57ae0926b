-- weight: 5
-- What is the sex of users of drug 93 or 1330?
SELECT "sex", COUNT(*) AS "n"
FROM (SELECT DISTINCT "patient_id", "sex"
FROM (SELECT "patients".*
FROM "patients"
WHERE EXISTS (SELECT 1
FROM (SELECT "medications".*
FROM "medications"
WHERE ("drug_id" IN (93, 1330))) "RHS"
WHERE ("patients"."patient_id" = "RHS"."patient_id"))) "q01") "q02"
GROUP BY "sex" ORDER BY "sex";
