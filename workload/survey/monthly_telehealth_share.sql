-- What share of outpatient visits was by telehealth each month from 2019 to 2022?
-- weight: 4
SELECT "month", COUNT(*) AS "n", AVG(CAST("enc_type" = 'TH' AS INTEGER)) AS "share"
FROM (SELECT "encounters".*, CAST(DATE_TRUNC('month', "admit_date") AS DATE) AS "month" FROM "encounters"
      WHERE ("enc_type" IN ('AV', 'TH')) AND ("admit_date" BETWEEN '2019-01-01' AND '2022-12-31')) "q01"
GROUP BY "month" ORDER BY "month";
