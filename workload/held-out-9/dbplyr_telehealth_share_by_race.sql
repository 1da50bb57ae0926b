-- What share of outpatient visits were by telehealth, by race and year?
-- weight: 1
SELECT "race", "year", COUNT(*) AS "n", AVG("tele") AS "share"
FROM (
  SELECT "q01".*, EXTRACT(year FROM "admit_date") AS "year", CASE WHEN ("enc_type" = 'TH') THEN 1.0 WHEN NOT ("enc_type" = 'TH') THEN 0.0 END AS "tele"
  FROM (
    SELECT "encounters".*, "race"
    FROM "encounters"
    LEFT JOIN "patients" ON ("encounters"."patient_id" = "patients"."patient_id" AND "encounters"."hospital_id" = "patients"."hospital_id")
  ) AS "q01"
  WHERE ("enc_type" IN ('AV', 'TH')) AND ("admit_date" >= '2020-01-01') AND (NOT(("race" IS NULL)))
) AS "q01"
GROUP BY "race", "year"
ORDER BY "race", "year";
