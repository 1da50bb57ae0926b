-- What share of people with fibrillation got an anticoagulant within 90 days of diagnosis, by race?
-- weight: 4
SELECT "race", COUNT(*) AS "n", AVG("treated") AS "p" FROM (
  SELECT "patient_id", "race", MAX(CASE WHEN ("start_date" >= "index" AND "start_date" <= "index" + 90) THEN 1.0 ELSE 0.0 END) AS "treated" FROM (
    SELECT "a"."patient_id" AS "patient_id", "index", "race", "start_date"
    FROM (SELECT "patient_id", MIN("admit_date") AS "index" FROM "encounters" WHERE ("dx_group" = 515.0) GROUP BY "patient_id") "a"
    INNER JOIN "patients" ON ("a"."patient_id" = "patients"."patient_id")
    LEFT JOIN (SELECT * FROM "medications" WHERE ("drug_id" IN (1799.0, 3036.0))) "b" ON ("a"."patient_id" = "b"."patient_id")) "q01"
  GROUP BY "patient_id", "race") "q01" GROUP BY "race";
