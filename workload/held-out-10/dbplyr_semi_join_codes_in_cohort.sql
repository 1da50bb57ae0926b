-- Which codes are commonest among users of drug 98 (dbplyr semi_join)?
-- weight: 1
SELECT "dx_code", COUNT(DISTINCT "patient_id") AS "n_patients"
FROM (SELECT "encounters".* FROM "encounters"
      WHERE EXISTS (SELECT 1 FROM (SELECT "medications".* FROM "medications" WHERE ("drug_id" = 98.0)) AS "RHS"
                    WHERE ("encounters"."patient_id" = "RHS"."patient_id"))) AS "q01"
GROUP BY "dx_code" ORDER BY "n_patients" DESC, "dx_code" LIMIT 20;
