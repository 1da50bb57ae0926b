-- How many patients have group 304 on two or more outpatient dates since 2022?
-- weight: 5
SELECT COUNT(*) AS "n"
FROM (
  SELECT "patient_id", COUNT(DISTINCT "admit_date") AS "n_dates"
  FROM "encounters"
  WHERE ("dx_group" = 304.0) AND ("enc_type" IN ('AV', 'TH')) AND ("admit_date" >= '2022-01-01')
  GROUP BY "patient_id"
) "q01"
WHERE ("n_dates" >= 2.0);
