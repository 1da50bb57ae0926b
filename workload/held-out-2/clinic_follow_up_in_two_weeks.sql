-- Share of group 98 and 309 discharges followed by an outpatient visit within 14 days, by year.
-- weight: 2
SELECT "yr", COUNT(*) AS "discharges", SUM("seen") AS "followed_up"
FROM (
  SELECT "LHS"."patient_id", "LHS"."encounter_id", EXTRACT(YEAR FROM "discharge") AS "yr",
         MAX(CASE WHEN ("RHS"."admit_date" IS NULL) THEN 0 ELSE 1 END) AS "seen"
  FROM (SELECT "patient_id", "encounter_id", "admit_date" + "length_of_stay" AS "discharge" FROM "encounters"
        WHERE ("enc_type" = 'IP') AND ("dx_group" IN (98, 309)) AND ("admit_date" >= '2021-01-01') AND (NOT(("length_of_stay" IS NULL)))) "LHS"
  LEFT JOIN (SELECT "patient_id", "admit_date" FROM "encounters" WHERE ("enc_type" IN ('AV', 'TH'))) "RHS"
    ON ("LHS"."patient_id" = "RHS"."patient_id" AND "RHS"."admit_date" > "discharge" AND "RHS"."admit_date" <= "discharge" + 14)
  GROUP BY 1, 2, 3
) "q01"
GROUP BY "yr" ORDER BY "yr";
