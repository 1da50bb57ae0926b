-- Do people who fill more relievers have more acute asthma visits?
-- weight: 3
SELECT "relievers", COUNT(*) AS "n", AVG("acute") AS "mean_acute" FROM (SELECT LEAST(COALESCE("k", 0), 6) AS "relievers", COALESCE("v", 0) AS "acute"
  FROM (SELECT "patient_id", COUNT(*) AS "k" FROM "medications" WHERE ("drug_id" = 93.0) GROUP BY "patient_id") "LHS"
  FULL JOIN (SELECT "patient_id", SUM(CAST("enc_type" IN ('ED', 'IP') AS INTEGER)) AS "v" FROM "encounters" WHERE ("dx_group" = 201.0) GROUP BY "patient_id") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")) "q01" GROUP BY "relievers" ORDER BY "relievers";
