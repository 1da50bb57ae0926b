-- What is the median charge of a stay for those under and over 65 (dbplyr)?
-- weight: 1
SELECT "medicare_age", COUNT(*) AS "n", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "charge") AS "median_charge"
FROM (
  SELECT "q01".*, (EXTRACT(YEAR FROM "admit_date") - "birth_year") >= 65.0 AS "medicare_age"
  FROM (SELECT "encounters".*, "birth_year" FROM "encounters"
        INNER JOIN "patients" ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")) AS "q01"
  WHERE ("enc_type" = 'IP') AND (NOT (("charge" IS NULL)))) AS "q02"
GROUP BY "medicare_age" ORDER BY "medicare_age";
