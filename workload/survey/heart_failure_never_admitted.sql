-- How many people with heart failure have only outpatient codes for it?
-- weight: 12
SELECT COUNT(*) AS "n" FROM (SELECT "patient_id" FROM "encounters" WHERE ("dx_group" = 304.0) GROUP BY "patient_id" HAVING (BOOL_AND("enc_type" IN ('AV', 'TH')))) "q01";
