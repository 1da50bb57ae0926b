-- How do stay and charge for infarction differ by sex?
-- weight: 4
SELECT "sex", COUNT(*) AS "n", AVG("length_of_stay") AS "los_mean", STDDEV_SAMP("length_of_stay") AS "los_sd", AVG("charge") AS "charge_mean" FROM (
  SELECT "LHS".*, "sex" FROM (SELECT * FROM "encounters" WHERE ("dx_group" = 299.0) AND ("enc_type" = 'IP')) "LHS" LEFT JOIN (SELECT DISTINCT "patient_id", "sex" FROM "patients") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")) "q01" GROUP BY "sex";
