-- What is the median wait from a first rheumatoid arthritis code at a hospital to methotrexate?
-- weight: 3
SELECT "hospital_id", COUNT(*) AS "n", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "rx" - "dx") AS "median_days" FROM (
  SELECT "LHS".*, "rx" FROM (SELECT "patient_id", "hospital_id", MIN("admit_date") AS "dx" FROM "encounters" WHERE ("dx_group" = 83.0) GROUP BY "patient_id", "hospital_id") "LHS"
  INNER JOIN (SELECT "patient_id", MIN("start_date") AS "rx" FROM "medications" WHERE ("drug_id" = 1116.0) GROUP BY "patient_id") "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")) "q01" WHERE ("rx" >= "dx") GROUP BY "hospital_id";
